# A job's first move cut short the waits of its other processes

## How it showed
An `io_getevents` that asked for at least two events returned one, when another process of the job left home.

## Cause
The fix of [proc-cpu-time](proc-cpu-time.md) interrupted every process at home to give it a filter. That included those which are kept at home because their waits cannot be
taken up again: for asynchronous I/O, and for a semaphore to become zero.

## Fix
Those are not interrupted, and get the filter at their next stop. If that is the entry to such a wait for events, the thread steps back and is given the filter first.

## Test
`tests/cases/first-departure`. The semaphore has no test, since it is out of the kernel's queue only for a moment.

## Cost
Until that next stop, such a process reads the home kernel's figures under `/proc`.
