# A read that failed with EFAULT lost its bytes

**Found by** a model testing the core.

**How it showed.** Another thread write-protected the buffer of a waiting read. The read gave EFAULT, and its bytes were gone from the pipe, in 4 runs of 4. A read whose buffer became writable meanwhile failed too.

**Cause.** A buffer was judged only when its call left, and the deputy reads into memory of its own.

**Fix.** The runner now sees each `mprotect` that lacks `PROT_WRITE`. If that, or a `munmap`, `mremap` or fixed `mmap`, takes away the buffer of a call that is at home, the process comes home first. So does one with threads whose `read`, `readv` or `recvfrom` has a buffer that is mapped but not writable. To force the bytes into the protected page would have lost none, but no native run does that.

`brk` [followed later](buffer-lost-to-brk.md). So did a false EFAULT for a buffer that is mapped only during the wait, or that of a `recvmsg` which becomes writable then (`tests/programs/regressions/buffer-mapped-in-read.c`). A process with threads now comes home for any such read with a bad buffer.

**Cost.** 10 to 25 µs for each such `mprotect`.

**Test.** `tests/cases/buffer-changed-in-read`.
