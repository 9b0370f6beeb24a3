# A stalled disk on a healthy host cost a job all its guests there

## How it showed
When a host's disk stalled for 7 s while a file was to be put in its cache, home took the host for dead.

## Cause
The runner did its file operations on the thread that renews the lease.

## Fix
Everything that a runner does with the cache's folder, and with the lists of what each user holds, now runs in order on one thread (`os/src/disk.rs`). Contents are
read and written on the runtime's blocking threads, also for relays, so that they hold up no pages. These were less obvious:
- The last close of a file without a name frees its blocks, which can wait for the disk. So the cache's files are closed on the disk's thread too.
- `mmap` notes a file's time of access while it holds the lock on the body's mappings. So guests get their descriptors with `O_NOATIME`.
- A reply for a guest that is on the disk reads its buffers back. They are now faulted in on another thread first.
- A log that is a file is written by a short-lived thread, for which the writer waits 50 ms at most. Up to 1 MB of lines wait for a stalled disk, and further ones are dropped and counted.

Each fetch still writes to a new file that no other can open ([why](poisoned-cache.md)).

## Test
`tests/cases/host-disk-stall` and `tests/cases/stalled-log`.

## Cost
A few changes of thread for each file that is opened, one for each piece that is fetched or relayed, and a new thread for each line of a log that is a file. A move to a host whose disk has stalled still waits for it.

## Attacks
`stalled-log` fails on the code before this fix. The rest was only read: each fetch still has a file of its own, a piece is written and hashed under one lock and only if it is the next,
so a write that outlives its fetch cannot reach a file that has been checked; and counting, making room and allocating keep their order on the one thread.

A runner could also wait for a page of roam's program. [That is mended](hung-program.md).
