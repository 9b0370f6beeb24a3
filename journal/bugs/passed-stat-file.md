# A reader that got `/proc/PID/stat` over a socket was not shown the time away

## How it showed
One process at home opened the `stat` of another that was away, and passed the descriptor to a third. That read nearly no CPU time.

## Cause
The keeper amends only the reads that a filter shows it, and a process at home [got that filter](kept-stat-file.md) when it had opened or inherited such a file. The receipt of a descriptor was not seen.

## Fix
Once the job has spread, the filter that shows opens shows `recvmsg` and `recvmmsg` too. Each descriptor that they or `pidfd_getfd` bring is treated as one that the process has opened, at home and away. That goes for a `signalfd` as well, and for a sender outside the job.

## Test
`tests/cases/passed-stat-file`.

## Cost
In a job that has spread, each such call at home takes a stop, and a second if it has room for control messages. Away, the result of one that has such room goes through the process's task and not just the link thread.

## What is left
A descriptor that is received through `io_uring` is not seen.

## Attacks
A second reader ran `recvmsg` with a timeout, with `MSG_WAITALL` and with descriptors, under a stream of ignored signals, with one thread and two, at home, away and shuffled. So were the `forkserver` and `spawn` pools of `multiprocessing`.
Nothing differed from 6753109. Both had [a defect in the header of a call that is cut in two](resumed-receipt-header.md).
