# A read changed its buffer past its count

**Found by** an earlier review of the file cache.

**How it showed.** Under `--patch-libc`, two threads read one descriptor, and one found bytes in its buffer past what its call had returned.

**Cause.** A read copied first, and moved the position afterwards. The thread that lost the race began again, and could get fewer bytes.

**Fix.** In a process with threads only the runner moves a position, one call at a time.

A second form needed no flag: a file was truncated while a read was being copied from chunks, and the read was then made again at home. Such a read now counts as made when its copying began. `truncated-past-count` failed 2 runs of 2 before that.

What remains, by reading: under `--patch-libc` the stub makes a read again if its blocks were dropped during the copy, as at a truncation. No test shows that.

**Cost.** With threads, `--patch-libc` no longer speeds up `read` and `lseek`.

**Test.** `tests/programs/regressions/read-past-count.c`.
