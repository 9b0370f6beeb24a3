# Recovered threads reported work that had taken no time

## How it showed
Three threads timed pieces of work by `rdtsc`, and printed the results after a recovery. Up to 21 of 120 pieces, each of millions of instructions, had taken next to no cycles, and 11 none at all.

## Cause
[For numpy's sake](bug-replay-numpy-threads.md), any thread that had waited 2 ms for its turn at the counter was given the last reading again. In a replay, threads finish their pieces in another order, so that hit threads that never spin.
Requests are compared only up to the loss, so nothing caught a reading that was printed later.

## Fix
A thread is given a repeated reading only once it has shown itself to spin: it has asked for a reading with the same registers and the same top of its stack as for the one before. Any other waits for its own reading, as it used to.
With that alone, `replay-numpy-threads` failed once in eight runs under load, probably since its worker was never seen to spin. So every thread counts as spinning once the replay has used 5 s more CPU time than the log has.

A thread may do both. So a replay's first repeat also waits until the log has stood still for a second, which it does not for threads that merely change places.

Such a thread can still get a wrong timing if it is over a second ahead of another, or once the replay has needed a repeat. Repeating only inside the loop would not do for numpy, whose worker also reads the counter just before its loop.

## Test
`tests/cases/replay-timed-threads` and `tests/cases/replay-timed-spinners`. `tests/cases/replay-numpy-threads` still passes.

## Cost
Each reading of the counter in a replay costs two more system calls. A replay that needs repeated readings takes a second longer.
