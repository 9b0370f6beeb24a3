# During an upgrade a job ran without its `LD_PRELOAD`

Found by a model testing the guards.

## How it showed
With a library that starts a thread, and the daemon of b1890f55 still running, the command got `$ROAM_JOB_PRELOAD` instead.

## Cause
The fix of [preloaded-thread-refused](preloaded-thread-refused.md) moves the variable. `roam run` then became the daemon's older program, which does not move it back.

## Fix
It is moved back before that `exec`.

## Test
By hand with the program of b1890f55, which no test in the repository has.

## Cost
Until the upgrade, such a job is refused as before.
