# A guest's store to a mapped file on tmpfs leaves its times

**Found by** a model testing the core, with `mmap/14-1` of the Open POSIX Test Suite.

**How it showed.** A guest stored a word through a shared mapping and called `msync`. The file had its new bytes and its old times. They changed without roam, and under `--on home`.

**Cause,** by reading. The stub's `access` loads the word before it exchanges it. tmpfs makes the page writable at that first fault, and sets the times only in a fault for a store.

**Fix.** A store begins with a locked `or` of zero, which changes nothing but faults as a store.

**Test.** `tests/programs/regressions/shared-store-keeps-time.c`.
