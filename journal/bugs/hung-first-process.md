# A job's first process gets the wrong status if it is killed while a file server hangs

For what is done now, and why no more can be, see [its cause](../cause-fatal-signals-wait-for-the-tracer.md). What follows is from before that.

**Open.** It is what the fix of [hung-server-status](hung-server-status.md#fixed-only-for-a-parent-in-the-job) has left, and that file has the details.

## How it shows
It dies of SIGKILL, some 4 s after the signal that should have ended it.

## Cause
Only SIGKILL ends such a wait in a traced thread, and the keeper cannot correct what a parent outside the job is told.

## Why it is not mended
Each of four ways has been ruled out, one of them by experiment.

## Test
`tests/cases/hung-first-process`, which is expected to fail.
