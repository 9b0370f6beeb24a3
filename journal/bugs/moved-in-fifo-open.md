# A move hides a process that waits to open a named pipe

Found by a model testing the core.

## How it showed
A worker that waits to open a named pipe counts as its writer, so a collector that comes later gets its result before the end
of the pipe. During a move it does not count. The collector then sees the end without that result, and the worker waits in its
open for ever.

It failed 4 runs of 4. It is right without the move, which the case checks. A waiting reader is missed too: under `--shuffle 15`, 8 of 40 opens with `O_WRONLY | O_NONBLOCK` gave ENXIO, and none natively.

## Cause
By reading: a move takes the thread out of its call for the whole stop, and the call is made again afterwards. `roam_abi::queues` lists the waits whose absence others can see, and has only semaphores and `EPOLLEXCLUSIVE`. An interrupted `open` of a FIFO gives its count of readers or writers back.

## State
Open. `tests/cases/moved-in-fifo-open` shows it, and is expected to fail.
