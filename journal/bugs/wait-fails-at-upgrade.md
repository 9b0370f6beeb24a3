# `roam wait` and `roam events --follow` end at an upgrade

Found by a model testing the operator's tools, at 93e5b235. It breaks M13 and Q3.

## How it shows
The daemon is restarted into another protocol under a job that later exits with 7. A `roam wait` for it says "the daemon is of another version now", and exits with 125. A follower of events ends likewise, also when an idle node switches at a reload.

## Cause
Both ask the next daemon again, which lends them its program. A command that has had a reply may not start over (`MAY_START_OVER` in `cli/src/client.rs`), so it reads the loan as a malformed reply.

## Fix
Both become the lent program, and tell it in `ROAM_PROGRESS` that they have begun. The follower adds the losses that it has printed, so that none is printed twice.
A follower that has printed more than about 8,000 losses still ends there with an error, since a variable holds 128 KiB. So do commands of earlier versions.

## Test
`tests/cases/wait-fails-at-upgrade`, which fails without the fix.
