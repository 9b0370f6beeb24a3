# Recovered threads reported work that had taken no time

## How it showed
Three threads timed pieces of work by `rdtsc`, and printed the results after a recovery. Up to 21 of 120 pieces, each of millions of instructions, had taken next to no cycles, and 11 none at all.

## Cause
[For numpy's sake](replay-numpy-threads.md), any thread that had waited 2 ms for its turn at the counter was given the last reading again. In a replay, threads finish their pieces in another order, so that hit threads that never spin.
Requests are compared only up to the loss, so nothing caught a reading that was printed later.

## Fix
No reading is ever repeated: the change that brought this bug has been undone. Two narrower rules were tried first, and each left some thread with a wrong timing.

## Test
`tests/cases/replay-timed-threads` and `tests/cases/replay-timed-spinners`.

## Cost
numpy with two BLAS threads is again not recovered.
