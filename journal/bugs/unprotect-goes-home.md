# Making a page writable again takes a trip home

**Found by** a model testing the fix for [truncations after an `mprotect`](regrown-unseen.md), which brought it in.

**How it shows.** A guest protects 1 MB of static data and makes each page writable again, ten times. That takes 2.9 s, where 8b984cf8 took 0.07 s.

The runner's look at every other `mprotect` costs ordinary programs too. Two threads that allocate and free 1.5 million blocks of 100 bytes three times take 2.2 s away, where they took 0.75 s.

**Cause.** `on_protect` asks home whenever a file's private pages gain `PROT_WRITE`, even if they have had it before.

**Open.** `tests/cases/unprotect-goes-home` shows the trips.
