# Ctrl-C came with an access under a lock, which then stayed taken

## How it showed
Three Python workers that were away each added to a `RawValue` under a `Lock`, between short tasks. After Ctrl-C the lock stayed taken in 9 runs of 10. Indexing a `multiprocessing.Array` makes the same accesses.

## Cause
The first fix of [ctrl-c-behind-store](ctrl-c-behind-store.md) ended the signal's delay at any access to other memory than a semaphore, and sent the signal with that access's result.
But such accesses are mostly made under a lock. Python looks for signals after a call and as it enters a function, not after a load or a store. So it raised `KeyboardInterrupt` on entering the lock's `__exit__`, before the release.

## Fix
That half of the fix is undone: in a body that maps semaphores, no access ends the delay. One that maps none still gets the signal at once.

It would not be enough to know whether the thread has a lock. In `while not flag[0]: lock.acquire()` it has none at the load, and a signal that comes with the load is raised just after the `acquire`.

## Test
`tests/cases/ctrl-c-under-lock`. The half of `ctrl-c-behind-store` that used a lock is now `ctrl-c-beside-lock`, unchanged but expected to fail.

## Cost
In a body with semaphores, a later store can overtake the signal again, as it could at `a224000`.

## Second reading of the tests
By reading, 75add21 loosened no demand. Both halves keep their program, their pauses of 0.6 s, 0.2 s and 15 ms, their lab, and the verdict that the signal comes first. An argument now asks for the lock, where a file did,
and the half with the lock has gained a run without roam. `ctrl-c-behind-store` makes the same calls and demand as at `a224000`, where it was expected to fail and had no lock, and it must now pass.
The half with the lock came with c76b6a7, whose fix for it was undone. `make test` no longer requires it to pass, so it is an open bug, and the README lists it.
