# A waiter could take a private semaphore for a shared one

Found by a model reading for the cause of [waiter-at-filter-stop](waiter-at-filter-stop.md). It has never been seen.

## Cause
When a thread counts itself as a waiter, its deputy also looks at the semaphore's scope. A deputy that is stopped between the two gives no answer, and that was read as "shared".
The waiter of a private semaphore in shared memory would then sleep on another futex than the one that a post wakes.

## Fix
The reply says that there was no look, and the thread then loads the scope from home itself.

## Test
None. Two threads passed 3,000 turns through private semaphores under 5,000 SIGCONTs a second, and missed no wake-up in 4 runs without the fix. The window is a few instructions and one call.
