# After a restart into another protocol, a lost process neither recovers nor ends

Found by a model testing the operator's tools, at 8b984cf8.

## How it shows
A job with `--recover` runs while its home's daemon is restarted into another protocol. Its host then crashes. After 90 s the process has neither been replayed nor ended by SIGPWR, though home is idle and has room. `roam jobs` says "running", and `roam events --lost` is empty. A job of the real b1890f55 hangs too.

It breaks B10, B11 and M3.

## Cause
By reading: `Search::run` (`home/src/placement/replay.rs`) asks the daemon for room, even at home. `serve_foreigner` reads such requests and never answers. No refusal is ever hopeless, so the search has no end.

## Fix
A keeper that meets a later daemon sends it one command, whose answer shows a foreign protocol. It can then start no runner anywhere, so the process ends by SIGPWR at once, with that reason.
Telling it on its own line was weighed: a keeper of b1890f55 would take that for a broken line, and come back ten times a second. Such a keeper still hangs, and `roam kill` ends its job.

## Test
`tests/cases/recovery-after-upgrade`. Before the fix it failed 3 of 3 runs, and passed with `CONTROL=1`.
