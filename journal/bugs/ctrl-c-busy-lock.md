# Ctrl-C finds a worker at a lock that it uses without a pause

What follows is the earlier state: see [cause-delayed-interrupts](../cause-delayed-interrupts.md).

**Open.**

## How it shows
A Python process that is away takes a lock of `multiprocessing` every 5 ms. After Ctrl-C the lock often stays taken, and whatever needs it afterwards hangs. Natively that takes a signal within a microsecond or so of the lock.

## Cause
The signal [waits for a pause of 30 ms](ctrl-c-hangs-pool.md) in the body's accesses, but for no more than a second. Then it comes wherever the body is. Each access is a round trip, so the body spends much of its time at the lock.

## Why it is open
No fix was written. A longer wait would have no bound. The signal could be sent with the result of a `sem_post`, which is a safe moment for a plain lock. But `Condition` and `Event` post semaphores
in the middle of their own bookkeeping, and by reading, an exception there makes a later `Event.set` hang. The keeper cannot tell those posts from a lock's.

## Test
`tests/cases/ctrl-c-busy-lock`, which is expected to fail.
