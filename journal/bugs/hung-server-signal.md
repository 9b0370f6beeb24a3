# A process that waited for a hung file server did not die of a fatal signal

## How it showed
`timeout 2 cat FILE` hung for as long as the server did, at home and away.

## Cause
The same as [for a loss](hung-server-loss.md). Nor does anything tell the tracer that such a signal is waiting.

## Fix
While a file server is mounted, the keeper looks once a second for threads that wait in the kernel with a fatal signal pending (`home/src/process/life/hangs.rs`). If one is found twice in a row,
any other thread of its process takes the signal, and the status is exact.

A process at home cannot be given a spare thread, which it would see, and a tracer cannot let go of a thread that is not stopped. So if it has no other thread, it gets SIGKILL after 2 s more.
That changes its status, and so is done only where `wchan` shows a wait that SIGKILL ends.

## Test
`tests/cases/hung-server-signal`. `tests/cases/hung-server-status` shows the status that is still wrong.

## Cost
While a server is mounted, a read of `/proc/TID/status` a second for each thread, and no more than 3,000 a second. The signal acts 1 to 5 s late. A FUSE server that has read a request and takes
over 4 s to answer or abandon it also makes the status that of SIGKILL.

## Attacks
A server that was only slow gave the status of SIGKILL, where it had been right before ([mended](slow-server-status.md)). No way was found to mend `hung-server-status`: the kernel fixes the status as SIGKILL is sent,
and lets go of a thread that is not stopped only when its tracer's thread ends, which traces the whole job. A hung local disk with no server mounted is shown by `tests/cases/hung-disk-signal`.
