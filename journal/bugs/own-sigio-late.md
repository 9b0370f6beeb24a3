# A write returned before the SIGIO that it had raised

**Found by** a model checking clients' records.

**How it showed.** About 200 of a guest's 1,000 writes to a pipe with `O_ASYNC` returned before its handler had run.

**Cause.** The keeper makes steady small writes itself, and answers without waiting for the deputy to take a signal.

**Fix.** Before each such write the keeper asks the kernel, by BPF, whether the pipe has a reader that wants the signal. If so, the deputy writes. A note of the process's own `fcntl` would have missed a flag that another process has set.

Not covered, and not tested: a home without BPF, and a signal from `F_NOTIFY` for a write to a file.

**Cost.** One more system call for each write that the keeper makes to a pipe.

**Test.** `tests/cases/own-sigio-late`.
