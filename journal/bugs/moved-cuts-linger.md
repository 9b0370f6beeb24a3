# A move ends a lingering close

Found by a model testing the core.

## How it showed
With SO_LINGER, close waits until the peer has taken all bytes or the time is up. A move ends that wait: close returns 0 early,
as if all had been taken.

It failed 4 runs of 4, and under `--shuffle 15` on a link with no delay too. It is right without the move, which the case checks.

## Cause
By reading: the interrupt of a halt ends the kernel's lingering, and `close` then returns 0. It cannot be made again, so a move would have to wait for it, as `await_queues` does for a semaphore.

## Fix
That of [moved-in-fifo-open](moved-in-fifo-open.md), with the same cost and the same remainder.

`tests/cases/moved-cuts-linger` shows it.
