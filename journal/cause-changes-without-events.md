# Mapped files changed without an event

## The problem
A body's private mapping is a copy, and the process comes home when the file changes. The keeper trusted inotify for that, which misses three things:

| change | case |
|---|---|
| a store through a shared mapping, while its writer keeps the file open | [still-stored-from-outside](bugs/still-stored-from-outside.md) |
| a write by another client of NFS or FUSE | `changed-on-server` |
| how short the file has been, once it has grown again | [regrown-from-outside](bugs/regrown-from-outside.md) |

mmap(2) calls all that unspecified, but Linux always shows it. At 6ea925e each case fails in its first round.

## Stores
[A look for writers now harms nobody](cause-lease-for-writers.md), so each mapped file is looked at when it is copied and after each open. The question was what to do with one that has a writer.

| way | verdict |
|---|---|
| Keep the process at home | Exact, and the least code. But a mapping that is made from an `O_RDWR` descriptor is a writer itself, so a whole class of programs would stop spreading, and `stale-copy`, `hostile_guest` and a test of `neighbours` need such processes away. Not built. |
| Read `i_mmap_writable` too, before each reply | It shows a shared mapping only while that lasts. |
| That, and the file's times | The first store through a new mapping changes them, except on tmpfs. Before Linux 6.13 they count in ticks, so a copy waits until the file's last change is 10 ms old. **Chosen.** |
| On tmpfs, count any writer but the mapping itself as a change | **Chosen**, since a store to a page that has been read changes nothing there. |
| Compare the bytes with the copy's hash | Exact whatever the writer does, but it costs the file's size for each reply. **Chosen** for up to 256 KB, when the others say "perhaps". Readers of a small file that another program keeps mapped can so stay away. |

## Other clients
A native mapping shows the new bytes once home's kernel has dropped its cached pages. It does that when it learns of a new status, and FUSE by default does it at every open too.

| way | verdict |
|---|---|
| Compare the cached status (`AT_STATX_DONT_SYNC`), which asks no server | **Chosen.** It is what home's kernel knows, so it covers NFS, whose opens revalidate, and `stat` on FUSE. |
| Also ask the server after an open or a read at home, and have the reply wait for that | **Chosen.** FUSE gives new bytes beside an old cached status: the case's mount with `attr_timeout=600`. The wait is 1 s at most, so that a server that hangs does not stall a process that does not need it. |
| Do both for every file on a server | A Python with scipy on NFS maps some 200 libraries, so each reply would make 200 calls, and none could skip the tracing thread. So libraries and running programs were compared only after an open, and four times a second, until [a cheaper look](bugs/library-changed-on-server.md) was found. |

A new status on the server can bring a process home before home's kernel would have noticed. That costs time only.

## Truncations
A truncation zaps the changed pages of all private mappings, and nothing else records its length. So the keeper's own private mapping had marks in up to 64 pages. What else could be a mark, by reading the kernel:

| mark | verdict |
|---|---|
| a guard region | survives a truncation |
| a page that userfaultfd has poisoned | is zapped just like a changed page, but can be put only in anonymous or shared memory |
| a clean page | is also dropped by reclaim |
| a BPF program on the kernel's truncation | exact, but each keeper would hook every truncation on the machine |
| a real page in every page | **Chosen**, with a limit of 64 MB for a job, beyond which a process stays at home. The job's processes share them. A running program cannot be truncated and needs none, so a large `.data` costs nothing. |

## Cost beside 6ea925e
- A process stays at home if it maps a file of over 256 KB, or on a server, that is also mapped for stores; if such a file is on tmpfs and has another writer; or with more than 64 MB of writable private mappings of files, as from `numpy.load(mmap_mode="c")`.
- While a job has a mapped file with a writer, or mapped data on a server, all its replies pass the tracing thread.

## What is left
See the later work on [stores](bugs/stores-unseen.md), [truncations](bugs/regrown-unseen.md) and [libraries on a server](bugs/library-changed-on-server.md).
