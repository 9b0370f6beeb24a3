# A test signalled a process that had already ended

## How it showed
`placement::holding::a_signal_that_ends_a_hold_wakes_every_thread` failed in 5 of 90 runs of dc0dbba, three at a time on four cores: `kill: No such process`.

## Cause
The test was wrong. It tells the workers to stop, and then signals one that was held. Placement may let that one go first, and it then ends rightly.

## Fix
Workers wait for a file that is made after the signal, once both their threads are done. Every thread still has to wake for the job to end.

## Test
The same test.

## Cost
None.

## Attacks
The change was reviewed by someone else, and the test is as strict as before. The new wait comes after `thread.join()`, so a thread that is left held still hangs
the job. The workload, the signal and the limits are the same, and a `kill` that fails still fails the test.
