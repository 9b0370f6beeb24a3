# On a server, changed pages outlive a truncation from outside that has been undone

**Found by** a model testing the fix for [unseen truncations](regrown-unseen.md).

**Cause.** Only [marks](../cause-changes-without-events.md#truncations) tell how short a file has been, and the keeper puts none in a server's file.

**Tried.** With marks in writable mappings of a server's data, the case passed on bindfs. A stop of the daemon just after the truncation held up no sibling, in one run.
It was not kept, since by the kernel's source it is unsafe on NFS, which could not be tried. There an `mmap` may ask the server while it holds the keeper's memory lock, and the `munmap` waits for the close, so a hung server could stall the whole job.
A close on another thread would leave a hidden name behind a deletion. And every copy-on-write mapping of a table there would take its size of home's memory, or stay at home. Marks in a process of their own would avoid the stall, and were not built.

**Open.** `tests/cases/regrown-on-server` shows it.
