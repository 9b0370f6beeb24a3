# Files on servers, overlays and images

**Loans on NFS and FUSE were built, measured and taken out again**, and so were copies of shared mappings there. They had one inexact corner, "Dropped pages" below, and a default must be exact.
The commit "Lend no file of a server" removes them, with the case `table-on-server`. Loans on overlays and scratch files remain. What follows describes the whole design.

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

## What is left
- **Paths and listings** on servers and overlays still go home. A look for each name before each batch would cost too much, so they need another idea.
- **Dropped pages.** If home's kernel drops a page for lack of memory after a remote write, a reader at home gets new bytes under the old status, and the guest old ones until its loan ends. A copied mapping has the same gap, and also misses a FUSE daemon's order to drop pages until the status is refreshed.
  Ending a loan at each read at home would close it, but the keeper's own reads raise the same event, and a job nearly always has a reader at home.
- A mount without `allow_other` refuses the keeper's look, and a replay could not read a lent file again.
