# A `recvmmsg` that had timed out was made again

## How it showed
With moves, a `recvmmsg` that had its datagram and was past its timeout went on waiting.

## Cause
Any count below its room was taken for the work of a wake-up. Its timeout also started again at each resumption.

## Fix
It is a wait with a relative timeout like the others, so it resumes with the time that is left, and that is copied back. A call that has left no time has ended by itself.

## Test
`tests/programs/regressions/recvmmsg-hangs.c`, and `tests/programs/ipc/unfinished_messages.c`.

## Cost
A stop for each `recvmmsg` that has a timeout.

## Attacks
The change was reviewed, and its tests were repeated. That found nothing. No further program was written for it.
