# A thread that looks at a hung folder keeps its process from exiting

Found by a model testing the fix of [a hung server behind `read_only`](hung-folder-stops-node.md), at 58693e1e. It breaks S20, E2 and M16, as 93e5b235 did.

## How it shows
The server of a `read_only` folder hangs, the kernel does not have the folder's name in its cache, and some process already waits for that name. The thread that a new daemon has left waiting is enough.
`roam revoke` and `roam daemon --check` do their work and never exit, so a reload does nothing. If the first waiter is another program, a daemon starts but cannot exit, and after the next restart the node has none.

## Cause
`disk::look_at` leaves a thread behind, and counts on the process's end to kill it. Only the first to look a name up waits for the server, in a wait that a fatal signal ends. The others wait for the first in `d_alloc_parallel`, which no signal ends.
`hung-folder-stops-node` has the name in the cache, where each process asks the server for itself. This was seen on FUSE; NFS was not tried.

## Fix
None yet. One to try: look in a detached process that holds no descriptors.

## Test
`tests/cases/hung-lookup-stops-node`, expected to fail.
