# A guest's `maps` and `map_files` disagree

**Found by** a model testing the core.

**How it showed.** A guest looked up each file of `/proc/self/maps` in `/proc/self/map_files`. Six of its mappings gave ENOENT.

**Cause,** by reading. `maps` shows the body and `map_files` the deputy, which is not told of `mprotect`. So every library that was loaded on a host has other bounds there.

**Open.** `tests/programs/regressions/mapped-files-unlisted.c` shows it.
