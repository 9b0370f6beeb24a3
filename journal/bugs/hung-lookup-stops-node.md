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
That was weighed but not built. Every reader of the settings would start such a process, also the running daemon, which has threads and adopts its children at a reload. One that is stuck would stay in the service's cgroup, where systemd waits for it at a stop, and each reading would leave another.

## Test
`tests/cases/hung-lookup-stops-node`, expected to fail.
