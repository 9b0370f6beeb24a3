# Making a page writable again took a trip home

**Found by** a model testing the fix for [truncations after an `mprotect`](regrown-unseen.md), which brought it in.

**How it showed.** A guest protects 1 MB of static data and makes each page writable again, ten times. That took 2.9 s, where 8b984cf8 took 0.07 s.

**Cause.** `on_protect` asked home whenever a file's private pages gained `PROT_WRITE`, even if they had had it before.

**Fix.** The runner remembers which pages have been writable, until a file is mapped there anew. Such a call takes 15 µs.

**Tests.** `tests/cases/unprotect-goes-home`. `regrown-after-mprotect` now maps its file over pages that were writable.

**Open.** Under `--recover` the trips remain, since a replay must ask what its first run asked (`unprotect-goes-home-in-log`).
The runner's look at every other `mprotect` remains too: two threads that allocate and free 1.5 million blocks of 100 bytes three times took 2.2 s away, against 0.75 s without it.
