# Threads that kept writing starved their younger siblings

## How it showed
At home, a process with 16 threads that wrote in a loop never ended: its youngest thread did not get its first write done.

## Cause
The fix of [killed-but-writes](killed-but-writes.md) caused it. At each write, the keeper collected the stops of all the other threads, to look for a fatal signal among them.
A process's stops are served in the order of thread IDs, which is fair only because they come in batches. Now the oldest threads had a new stop before the batch was over.

## Fix
That look collects only stops for signals (`Tracer::collect_signal`). And all threads' statuses are read only if a pending signal would be fatal, and not for any that is pending.

## Test
`tests/programs/regressions/busy-writers.c`.

## Cost
None.
