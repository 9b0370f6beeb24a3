# A guest that grows after a restart into another protocol hangs or is killed

Found by a model testing the operator's tools, at 8b984cf8.

## How it shows
The new package is installed and daemons are restarted, which the manual offers as the way to hurry an upgrade. A guest then grows to 800 MB on an idle host of 2 GB.

| daemons restarted | home | the guest |
|---|---|---|
| host's and home's | 2 GB or 600 MB | stands still. With the small home it was watched for 90 s, and had gone to the host's disk. The same from the real b1890f55 |
| host's | 600 MB | is killed, with status 137 |
| host's | 2 GB | goes home and ends |
| home's | 2 GB | ends where it is |

It breaks M3 and B11, and the manual's word on `systemctl restart roam`: "Running jobs survive even that".

## Cause
By reading: `serve_foreigner` (`daemon/src/upgrade.rs`) keeps the line of an older keeper or runner open, and answers nothing. So `daemon.is_away()` is false, and `unattended::grow` grants nothing.
The guest is paused and must leave. An orphaned keeper does not bring it home, probably because its requests for room go unanswered too.
The host's half is that of `growth-beside-hung-daemon`, but needs no fault and never ends. `watch_owners_memory` depends on `is_away()` as well.

## Fix
That of [growth-beside-hung-daemon](growth-beside-hung-daemon.md): a runner whose questions go unanswered grants memory by itself. A runner of b1890f55 does not.

## Test
`tests/cases/growth-after-upgrade`. Before the fix it failed 3 of 3 runs, as did its form with `SMALL_HOME=1`. Both pass with `CONTROL=1`.
