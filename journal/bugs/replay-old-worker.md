# A worker that waits long before its race has a replay slowed from its birth on

**Mended**: see [cause-unseen-wake](../cause-unseen-wake.md).

## How it shows
As [replay-hidden-race](replay-hidden-race.md), but the worker is born before the sampling and waits for a semaphore meanwhile. The replay gets 45% of its samples.
Natively, that is what the program gets on a machine that is half as fast. Work that follows a race beside a waiting thread is slowed likewise.

## Cause
A wake-up from a futex is made on the host and is not in the log. The log has only the CPU time of the whole process, so it does not show when the worker began.

## What was tried
The two attempts under replay-hidden-race. Neither can see a wake-up. Each thread's CPU time in the log would, but it has not been built. Even then work *during* a race would be slowed:
an exact answer needs a count of each thread's instructions, which hosts cannot be relied on to have.

## Test
`tests/cases/replay-old-worker`, which is expected to fail.
