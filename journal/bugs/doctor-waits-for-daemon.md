# The doctor hangs with the daemon

Found by a model testing the operator's tools, at 8b984cf8.

## How it shows
While the daemon is stopped by SIGSTOP, `roam doctor` prints nothing, and had not ended after 45 s.

It breaks M16.

## Cause
`cli/src/doctor.rs` calls `client::nodes()` before any check, and that has no time limit.

## Fix
The doctor gives the daemon 10 s, and then reports it and goes on.

## Test
`tests/cases/doctor-waits-for-daemon`. Before the fix it failed 3 of 3 runs, and passed with `CONTROL=1`.
