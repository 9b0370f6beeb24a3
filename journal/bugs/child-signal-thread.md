# SIGCHLD went to an idle thread

## How it showed
A program that paused for SIGCHLD hung if it had a second thread, and had made a few hundred calls since the fork.

## Cause
The keeper interrupts the parent's threads just before it reaps the child, and the kernel passes over a thread that is in that stop.

## Fix
See [main-thread-signal](main-thread-signal.md).

## Test
`tests/programs/regressions/child-signal-thread.c`.

## Cost
As there.

## Attacks
See [main-thread-signal](main-thread-signal.md).
