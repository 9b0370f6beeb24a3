# An open folder outlived its removal

**Found by** a model testing files.

**How it showed.** After another process's `rmdir`, `fstat` gave 2 links and `getdents64` gave `.` and `..`.

**Cause.** An opened folder had only its own lease, and inotify reports a removal only to the folder above.

**Fix.** On the host, an opened folder depends on all the leases of its path.

**Cost.** After a change to its path, calls on an open folder go home.

**Test.** `tests/programs/regressions/removed-folder-lives.c`.
