# Plain numpy with two BLAS threads is not recovered (**open**)

## How it showed
Its replay spun until it had used twice the CPU time of the first run, although its requests are the same in every run.

## Cause
OpenBLAS's idle worker reads the cycle counter as it polls for work. In a replay it used up its logged readings at another point, and was kept waiting for the next, while the first thread spun for its result.

## What was tried, and undone
8d70a82 gave a thread that had waited 2 ms for its next reading the latest one again, and dropped a sleeping thread's unused readings at once. numpy was then recovered.
But threads that time their work by the counter got repeated readings too, and [printed wrong answers](bug-replay-timed-threads.md).

A second version repeated a reading only for a thread that had come round to `rdtsc` with the same registers and top of its stack, and only once the log had stood still for a second.
numpy then failed once in eight runs, until every thread counted as spinning in a replay that was 5 s over its time. And a thread that both spins and times its work could still get a wrong timing.
Repeating only inside the loop does not do for numpy, whose worker also reads the counter just before it.

A SIGPWR with a reason is better than a wrong answer, so all of it has been removed. Not tried: keeping OpenBLAS's workers from polling in jobs with `--recover`, by `OPENBLAS_THREAD_TIMEOUT`.

## Test
`tests/cases/replay-numpy-threads`, which is expected to fail.
