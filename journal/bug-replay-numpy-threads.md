# Plain numpy with two BLAS threads was not recovered

## How it showed
Its replay spun until it had used twice the CPU time of the first run, although its requests are the same in every run.

## Cause
OpenBLAS's idle worker reads the cycle counter as it polls for work. In a replay it used up its logged readings at another point, and was kept waiting for the next, while the first thread spun for its result.

## Fix
A thread whose latest entry was such a reading, and which has waited 2 ms for the log to go on, gets the latest reading again (`host/src/body/log/pollers.rs`). That keeps the counter from running backward, and requests are compared as before.
The opposite happens too: the worker falls asleep sooner than before, and leaves thousands of readings. Each used to be dropped after a wait of 100 ms, and now only the first is.

A program that shows such a reading to anybody would differ where it used not to. So if a replay has repeated a reading and all its tries differ, they are made again without.

## Test
`tests/cases/replay-numpy-threads`, and the tests of `Manner`.

## Cost
Protocol: a replay's plan and the news of its failure have new fields. A threaded process that reads the counter and cannot be recovered may be replayed twice as often before its SIGPWR.

## Attacks
Threads that time their work by the counter got repeated readings too, and [printed wrong answers](bug-replay-timed-threads.md).
