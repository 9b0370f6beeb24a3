# A loss during a read from a stalled disk was SIGKILL

## How it showed
A lost process whose deputy was reading from a stalled local disk ended with status 137, where SIGPWR is promised.

## Cause
With no file server mounted a deputy has no spare thread, but the [last resort for a hung server](hung-server-signal.md) was used all the same.

## Fix
It is used only while a server is mounted. Otherwise the loss is seen when the disk answers.

## Test
`tests/cases/hung-disk-loss`.

## Cost
That delay, which a fatal signal has too. It was [ended later](hung-disk-signal.md) for a process whose parent is in the job.
