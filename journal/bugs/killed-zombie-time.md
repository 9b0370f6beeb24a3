# The first thread of a zombie that was killed away lacked its CPU time

## How it showed
Its `schedstat` and its files under `task` showed 0.00 s for 0.5 s.

## Cause
Home was told of a thread's own time only at a move, or when that thread called `exit_group` or `exec`.

## Fix
A body's last word has the usage of its first thread, beside that of the process.

## Test
`tests/programs/regressions/killed-zombie-time.c`.

## Cost
Protocol: `News::Ended` has a second field. The runner reads two more files under `/proc` at the end of each body.

## What is left
If the host is silent there is [no last word](silent-host-time.md).

## Attacks
Children of 0.3 s were ended by SIGKILL, by SIGTERM and by themselves, beside a second thread, and after their first thread had ended. Away, shuffled and under `--recover`, `schedstat` gave 0.30 to 0.32 s, and `wait4` counted nothing twice.
