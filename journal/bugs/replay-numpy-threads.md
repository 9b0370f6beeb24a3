# Plain numpy with two BLAS threads was not recovered

## How it showed
Its replay spun until it had used twice the CPU time of the first run, although its requests are the same in every run.

## Cause
OpenBLAS's idle worker reads the cycle counter as it polls for work. In a replay it used up its logged readings at another point, and was kept waiting for the next, while the first thread spun for its result.

## What was tried, and undone
8d70a82 gave a thread that had waited 2 ms for its next reading the latest one again, and dropped a sleeping thread's unused readings at once. numpy was then recovered.
But threads that time their work by the counter got repeated readings too, and [printed wrong answers](replay-timed-threads.md).

A second version repeated a reading only for a thread that had come round to `rdtsc` with the same registers and top of its stack, and only once the log had stood still for a second.
numpy then failed once in eight runs, until every thread counted as spinning in a replay that was 5 s over its time. And a thread that both spins and times its work could still get a wrong timing.
Repeating only inside the loop does not do for numpy, whose worker also reads the counter just before it.

A SIGPWR with a reason is better than a wrong answer, so all of that was removed.

## Fix
OpenBLAS's own readings are no longer logged, and a replay gives them afresh (`host/src/body/log/polling.rs`). The library uses the counter only to decide when an idle thread stops polling,
so no result depends on them. It is known by the name in its dynamic section. Every other reading is logged and replayed as before, and none is repeated.

Two wider rules were thought through and rejected. Fresh readings for any thread that is stuck would disagree with the logged clocks, against which programs calibrate the counter.
`OPENBLAS_THREAD_TIMEOUT` can be seen by the program, and only narrows the race.

## Test
`tests/cases/replay-numpy-threads`. `replay-timed-threads` and `replay-timed-spinners` show that other readings stay true.

## Cost
One look at the mappings for each `rdtsc` instruction of a logged body. Other libraries that poll by the counter, and an OpenBLAS that is linked statically, can still cost a recovery.

## Attacks
numpy and scipy from their wheels, each with its own OpenBLAS, were recovered with three threads and the right sum.
Any library with "openblas" anywhere in its name had got fresh readings, so one like `libbench_openblas.so` could have timed its work wrongly in a replay. The name must now begin as OpenBLAS's do
(`only_openblas_itself_is_taken_to_poll`). A library that takes such a name and times its own work by the counter still could.

## Marked cases for what is left
`tests/cases/replay-of-cycle-poller` shows a process that is lost because a thread of its own polls by the counter.
