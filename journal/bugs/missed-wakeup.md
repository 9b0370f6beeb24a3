# A process slept through a semaphore that became zero

## How it showed
A waiter that was being moved missed a System V semaphore that was zero only for a moment, and hung.

## Cause
A move takes a thread out of its call, and so off the kernel's queue. Other waits find their condition when they are made again, but this one leaves no trace.

## Fix
A wait for zero is made at home, and the process is not moved until it is over. A host must be able to give a guest up at any time, so it cannot be made away.

## Test
`tests/programs/regressions/missed-wakeup.c`.

## Cost
A process that uses this rare operation without `IPC_NOWAIT` comes home for it.

## Attacks
Only read, and its case run again. Nothing was found.
