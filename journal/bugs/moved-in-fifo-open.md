# A move hides a process that waits to open a named pipe

Found by a model testing the core.

## How it showed
A worker that waits to open a named pipe counts as its writer, so a collector that comes later gets its result before the end
of the pipe. During a move it does not count. The collector then sees the end without that result, and the worker waits in its
open for ever.

It failed 4 runs of 4. It is right without the move, which the case checks. A waiting reader is missed too: under `--shuffle 15`, 8 of 40 opens with `O_WRONLY | O_NONBLOCK` gave ENXIO, and none natively.

## Cause
By reading: a move takes the thread out of its call for the whole stop, and the call is made again afterwards. `roam_abi::queues` lists the waits whose absence others can see, and has only semaphores and `EPOLLEXCLUSIVE`. An interrupted `open` of a FIFO gives its count of readers or writers back.

## Fix
For most named pipes, [a stand-in](evacuated-in-fifo-open.md) has since replaced this refusal.

Before a move the keeper looks at where each thread sleeps (`visible_wait`). A process that waits to open a named pipe, at a message queue or in a lingering close does not leave home, and `roam move` says why.
On a host it is not moved by its user, by `--shuffle` or for an image. It needs no core meanwhile. The cost is that its other threads stay too, and one read of `/proc` for each thread and move.

**What is left.** A guest that has to leave its host, as for a drain, a shutdown or a call that works only at home, is still taken out of its wait for that move (`tests/cases/evacuated-at-queue`). A hold or an ignored signal takes it out for the length of one stop.

**Options that lost.** Making all such calls at home, as for semaphores, would keep every worker with a message queue at home, and an `open` does not show beforehand that it is of a pipe.
A stand-in open by the keeper would cover pipes, but nothing can stand in for a receiver of messages. Refusing all moves would lose the process at a shutdown.

`tests/cases/moved-in-fifo-open` shows it.
