# A small write went to another pipe if its descriptor was replaced as it woke

## How it showed
A thread was blocked in a write of one byte to a full pipe. Another sent it an ignored signal and at once gave the descriptor's number to another pipe. In 38 of 300 rounds the byte went there. At `a224000` it never did.

## Cause
To save a stop, the keeper took its duplicate for such a write only [when another thread closed the descriptor](closed-in-read.md). It finds the writer by `/proc/TID/syscall`, which says only "running" of one that has just been woken.

## Fix
That saving is undone. Every write to a pipe by a threaded process at home [gets its duplicate as it is entered](closed-in-write.md), and stops at its exit.

## Test
`tests/programs/regressions/closed-as-write-wakes.c`.

## Cost
Such a write takes some 170 µs again, as at `a224000`, instead of 80.
