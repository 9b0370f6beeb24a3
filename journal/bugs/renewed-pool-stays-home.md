# A pool that renews its workers never leaves home

Found by a model trying to break the fix for [joblib's end](joblib-exit-hangs.md).

## How it showed
Python's `Pool(12, maxtasksperchild=1)`, with `spawn`, had tasks of half a second and four nodes. For 40 s the hosts used 2% of a core. Before that fix they used 75%.

## Cause
`pools::end_starts` lets a pool go once none of its workers is starting, or one is 25 s old. Here one is always starting, and none lives that long. Any siblings that inherit four pipes count as a pool.

## Fix
The first worker that ends lets its siblings leave. A new worker does not wait while one of those, or of their successors, lives. The hosts now use 99%.

To exempt every latecomer to a pool that has started was rejected: a second pool beside the first has to start in step too.

## Test
`tests/cases/renewed-pool-stays-home`.

## Cost
A pool did not start in step if its parent had workers of the same program of which one had ended. So [each end now admits one replacement](second-pool-out-of-step.md), and the hosts use 79%.
