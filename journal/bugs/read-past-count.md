# A read changed its buffer past its count

**Found by** an earlier review of the file cache.

**How it showed.** Under `--patch-libc`, two threads read one descriptor, and one found bytes in its buffer past what its call had returned.

**Cause.** A read copied first, and moved the position afterwards. The thread that lost the race began again, and could get fewer bytes.

**Fix.** In a process with threads only the runner moves a position, one call at a time.

What remains, by reading: a file can be truncated between a copy, from the stub or from chunks, and the check of its lease. The read is then made again at home, and may be shorter. No test shows that yet.

**Cost.** With threads, `--patch-libc` no longer speeds up `read` and `lseek`.

**Test.** `tests/programs/regressions/read-past-count.c`.
