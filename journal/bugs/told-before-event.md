# A guest missed a change whose call had not returned yet

**Found by** a model reading the code.

**How it showed.** One process cuts a file of 200 MB. A second sees the new length and tells a guest, whose `stat` gave the old one.

**Cause.** Linux raises the event at the end of the call, after the change can be seen.

**Fix.** Such a call holds the lock of the file or folder until it has raised its event. Before each batch, one run of a BPF program reads the locks of 256 leased inodes at a time (`os/src/writers/gauges.rs`).
A locked file is revoked. A locked folder is waited for, since only the event names the entry, and after 10 ms it is revoked too. All links wait meanwhile, so once such waits have taken a quarter of the time it is revoked sooner.

| other way | why not |
|---|---|
| `stat` all that is leased | a system call for each of some 1,700 names, and a folder's status does not say which name has changed |
| flag changing calls at their entry | every keeper would hook every call on the machine |
| the file system's count of writers | it is kept for each CPU, so a sum can miss a call, and any output would raise it |

**Cost.** In a lab of two nodes, two runs each: with 900 files and folders leased, a call home takes 140 to 163 µs where it took 105 to 109. Eight guests that make 8,000 files in a leased folder take up to 11% longer.
With 12,000 cached files, on a noisy machine, a call home took 738 and 186 µs against 178 and 111, and reading those files 50 to 70% longer.
While four other processes do nothing but make and remove names in a leased folder, a `stat` there and a call home take 290 to 590 µs, where they took 160 to 180.

**Test.** `tests/cases/told-before-event`.

**Open.** `link` and `unlink` unlock the file just before its event, and hold only the folder. If that is not leased, a count of links can be old (`told-before-link-event`, which has not yet met that moment).
