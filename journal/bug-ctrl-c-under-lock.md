# Ctrl-C came with an access under a lock, which then stayed taken

## How it showed
Three Python workers that were away each added to a `RawValue` under a `Lock`, between short tasks. After Ctrl-C the lock stayed taken in 9 runs of 10. Indexing a `multiprocessing.Array` makes the same accesses.

## Cause
The first fix of [ctrl-c-behind-store](bug-ctrl-c-behind-store.md) ended the signal's delay at any access to other memory than a semaphore, and sent the signal with that access's result.
But such accesses are mostly made under a lock. Python looks for signals after a call and as it enters a function, not after a load or a store. So it raised `KeyboardInterrupt` on entering the lock's `__exit__`, before the release.

## Fix
That half of the fix is undone: in a body that maps semaphores, no access ends the delay. One that maps none still gets the signal at once.

It would not be enough to know whether the thread has a lock. In `while not flag[0]: lock.acquire()` it has none at the load, and a signal that comes with the load is raised just after the `acquire`.

## Test
`tests/cases/ctrl-c-under-lock`. The half of `ctrl-c-behind-store` that used a lock is now `ctrl-c-beside-lock`, unchanged but expected to fail.

## Cost
In a body with semaphores, a later store can overtake the signal again, as it could at `a224000`.
