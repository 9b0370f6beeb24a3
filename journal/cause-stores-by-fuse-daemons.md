# A FUSE daemon can overwrite a cached page

## The problem
A [loan](loans.md), and a guest's copy of a shared mapping, rest on one rule: a page in home's cache changes only by being dropped. `FUSE_NOTIFY_STORE` breaks it. The kernel copies the daemon's bytes
into the page, and raises no event and changes no status. `tests/cases/stored-by-server` has such a daemon. A reader at home got the new byte, and a guest the old one, by `read` and by a mapping.
At 6ea925e both went home, and were right.

## What was weighed
| way | verdict |
|---|---|
| A BPF program on the kernel's function that takes the notice | The test machine's kernel refuses such programs with `EPERM`, so it was not pursued. There is no tracepoint for the notice. |
| Hash the file again every few seconds | Not built. It only shortens the wrong answer, and costs home a reading of the file each time. |
| Nothing on FUSE is lent | Exact, but CVMFS is where much of this software lives. |
| **Lend only from daemons that never store** | Chosen. Any other is served as at 6ea925e. |

The daemon is known by its mount's subtype, or else its source (`os/src/writers/fuse.rs`). The sources of CVMFS and squashfuse have no `notify_store`. sshfs and bindfs use libfuse's interface by paths, which lacks it.

## The cost
Reads from any other FUSE file system go home again: 8,212 calls for 32 MB in pieces of 4 KB, against 30. **bindfs does not name itself**, so it needs `-o subtype=bindfs`. The two cases that count calls on bindfs now give that.

## What remains
- A daemon that takes one of those names, and stores, goes unnoticed.
- So does a store under a *private* mapping of [a library or a large file](bugs/server-store-in-private-map.md).
