# A file system that a guest had read could not be unmounted

**Found by** a model reading the code.

**Cause.** The keeper held each cached file until 20 s after the job's last guest.

**Fix.** It lets go of a mount 250 ms after the last request about it, unless the first asker had its root, folder or program there, or the last still has a file open. It cannot see hosts use their caches, so the term grows fourfold each time that one asks again.

**Cost.** A job that keeps using such a mount asks for its files again, nine times in a night.

**Test.** `tests/cases/idle-mount-let-go`.

**Open.** The mount is busy for that term and a round (`cache-blocks-unmount`), and under `--recover` as before. A host may be answering an `open` at any moment, whose file the deputy must then get, so only [a trip for each open](old-bytes-in-cut.md) is exact.
To hold the files through a detached copy of the mount was rejected: `umount` would succeed while the disk is still in use.
