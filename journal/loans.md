# Files on servers, overlays and images

This is about contents. [Rehearsals](rehearsals.md) are for paths.

## The problem
A cache lease rested on inotify and on the count of writers. Neither knows of a server's other clients, so each read of a file on NFS or FUSE went home. So did those on overlayfs, squashfs and EROFS.
The last two never change, and now simply count as local.

## What was weighed
| way | why not, or why |
|---|---|
| cache from `open` to `close`, which is all that NFS promises | natively, any `stat` at home can refresh the cache for all readers. A process that then tells the guest would be ahead of it |
| the keeper holds the file and polls it | a deleted file that is held stays as `.nfs...`, and `rm -r` of its folder fails |
| ask the server before each reply | a server that hangs would hold up the link |
| **a loan: look at what home's kernel has cached before each batch, through the deputy's descriptor** | it asks no server and holds nothing |

A loan begins with a forced `statx`, and ends after three quarters of the time for which the kernel would believe that. NFS shows this time in its mount's options. FUSE shows it nowhere, nor
`direct_io`, so the BPF program that counts writers reads those too. It also follows an overlay's file to its layer's, since an overlay does not count a writer that has only a mapping left.

These were found by reasoning, and each has a rule:
- An `open` empties FUSE's cache without a new status. It ends the loans on that file. Chunks outlast a loan, so that costs a trip.
- A FUSE daemon can give an old opening a replaced file's bytes with the new file's status. So openings share hashes only if the daemon keeps its cache. Otherwise home hashes the file for each, but still sends it once.
- A lock empties NFS's cache, and the keeper's duplicate could keep a `flock` alive. A file that has been locked is not lent.

A read-only shared mapping of a server's file is now a copy, watched as private ones are.

## What went wrong
The first loans were given and never used, except for small files. A chunk was fetched only after 256 KB of misses, but each missed read went home, and that ended the loan. The eight reads before a loan now count as its price.

## Results
| calls that went home | without a loan | with |
|---|---|---|
| 32 MB from bindfs, in the lab | 8,212, in 3.1 s | 30, in 0.9 s |
| 4 MB from NFS 4.2, in an emulated Linux 6.1 | 1,050 (`noac`) | 41 |
| the same from bindfs; from an overlay | | 58; 41 |

In the emulated machine the kernel's own server exported a folder over loopback. A guest gave the native answer after a write through the mount, and after one behind it that was followed by an open, by a forced `stat`,
by the attribute timeout, or by nothing under `noac`. So did a shared mapping, in two such trials. `tests/cases/input-on-mounts` and `table-on-server` do the like with FUSE. CVMFS was not tried.

## Dropped pages
Loans on servers were taken out once, for this corner. If home's kernel drops a page after a remote write, a reader at home gets new bytes under the old status, and can tell the guest.

| way | verdict |
|---|---|
| end a loan at each read at home | the keeper's own reads raise that event too, a job nearly always has a reader at home, and a fault in a mapping raises none |
| lock the pages in the keeper | holds the file open and its size in memory, and FUSE drops them all the same |
| have the server confirm the status whenever the guest has heard from home | a trip after each write to a log. And it trusts a daemon's status, which can stay the same over new bytes |
| **count the drops, with a BPF program at `mm_filemap_delete_from_page_cache`** | chosen |

Whatever home has hashed is in its cache. So while the count stands still, the host has what home has. A look is one load from memory. The count is part of a file's contents' name, which replaced the two rules above
about FUSE's opens. The program finds a page's file by a fixed offset, so the keeper first tries it on a memfd, and lends nothing if that fails. Its cost to the rest of the machine was not measured.

A copied shared mapping cannot simply end at a drop, since most FUSE daemons drop at each `open`, and each new worker would bring the others home. So a drop is a *doubt*, and the file is hashed again before the next reply.
A signal does not wait for that: it brings the process home. The keeper keeps that file open, or two jobs' comparisons would set each other off for ever.

| one run each, on a busy machine | from a disk | from bindfs |
|---|---|---|
| 32 MB read in 4 KB: calls home, and time | 17, 0.9 s | 25, 0.8 s |
| four workers with a shared table on two nodes, 7.9 s at home alone | 4.4 s | 4.5 s |

`tests/cases/slow/on-nfs` tries Linux 6.1's own NFS 4.2 server in an emulated machine. A job with 512 reads sent 67 calls home, and none of five kinds of change was missed.

## What is left
- `FUSE_NOTIFY_STORE` changes a cached page in place, so only [daemons that never use it](cause-stores-by-fuse-daemons.md) are trusted. Private mappings have always missed it.
- Private mappings on a server still go by the status and by events, not by drops.
- While home is short of memory and drops a file's pages all the time, its loans keep ending, and reads go home.
- A mount without `allow_other` refuses the keeper's look, and a replay could not read a lent file again.
