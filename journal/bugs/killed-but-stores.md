# A threaded process that was killed from outside its job can still store to shared memory

**Open.** It is what the fix of [killed-but-renames](killed-but-renames.md#what-is-left) has left, and that file has the details.

## How it shows
After `kill` has returned, another thread of the process stores for some 100 µs more.

## Cause
Linux marks all threads for death within the `kill` only if the process is not traced.

## Why it is not mended
No call of the job's lies between the signal and the store, so no tracer can stop it.

## Test
`tests/cases/killed-but-stores`, which is expected to fail.
