# A semaphore's waiter that had been moved could not be replayed

## How it showed
A model checking a record of requests against the promises moved a waiter at a shared semaphore between hosts, and crashed the last. Every replay differed in a call of `futex`.

## Cause
The first guess was that a replay keeps the list of waiters that a move loses. It does not: both forget it at the logged freeze.
But the runner answers a waiter's load of the semaphore's scope by itself, and did not log that. If the freeze came before the load, the new body sent the load home. The replay was past the load when it came to the freeze.

## Fix
Such an answer is logged, as that for an empty semaphore is, and a replay gives it only if the log has it. Under a log it is given only if the load is the body's next event after the reply.

## Test
`tests/cases/moved-waiter-unrecovered`.

## Cost
About ten bytes of log for each wait, and one more trip if another thread's event comes between.
