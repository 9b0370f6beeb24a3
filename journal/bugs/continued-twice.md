# A process that was stopped just after a SIGCONT ran on

## How it showed
A threaded process with a handler for SIGCONT was continued and at once stopped again. Within some tens of rounds a stop was lost.

## Cause
Its SIGCONT was [passed on to the first thread](main-thread-signal.md) by queueing it again, and that continues a process too.

## Fix
SIGCONT stays with the thread that took it. It wakes all threads of a stopped process, so natively too any may take it.

## Test
`tests/programs/regressions/continued-twice.c`.

## Cost
None.
