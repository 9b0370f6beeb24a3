# A thread with descriptors of its own reads another thread's file

**Found by** a model testing the core.

**How it showed.** A guest's thread closed a descriptor by `close_range` with `CLOSE_RANGE_UNSHARE`, and opened another file, which got the same number. Its reads then gave the bytes of the file
that the other threads still had under that number. The threads' positions were added up too. It makes no difference whether that call was made at home or away.

**Cause,** by reading. A runner takes all threads of a process to share their descriptors. `handle_kinship` stops the cache for a `clone` that breaks this, and `unshare` pins, but `close_range` does neither.

**Fix.** That flag pins the process until its next `exec`, as `unshare` does. The cost is that such a process stays at home.

**Test.** `tests/programs/regressions/unshared-table-reads-other-file.c`.
