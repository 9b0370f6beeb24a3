# The SIGPIPE of a resumed write named the keeper as its sender

## How it showed
Its handler found `SI_TKILL` and a stranger's PID, where natively it finds `SI_USER` and its own.

## Cause
The fix of [closed-in-write](closed-in-write.md) caused it: the keeper sent the signal like any other.

## Fix
It is queued with the true details, in the form that signals have which are passed from one thread to another (`home/src/process/stops/recipients.rs`).

## Test
`tests/programs/regressions/sigpipe-sender.c`.

## Cost
None. As with those, a thread that takes the signal by `sigwaitinfo` finds the code `SI_QUEUE`.
