# Small mapped files on FUSE slow every call

**Found by** a model testing the fix for [pushed bytes](server-store-in-private-map.md), which brought it in.

**How it shows.** With 50 files of 200 KB mapped, a call home takes 8 to 10 ms, where 8b984cf8 took 0.5 to 0.8 ms.

**Cause.** Home reads and hashes each of them before each reply. The limit of 256 KB is for one file, and their sum has none.

**Open.** `tests/cases/many-small-maps-on-server` shows it.
