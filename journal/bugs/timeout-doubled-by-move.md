# A socket's timeout can last twice as long after a move

Known since [interrupted calls](../cause-vain-wakes.md) were first taken up again.

**Cause.** A `read` at home makes no stop, so the keeper does not know when it began. It counts `SO_RCVTIMEO` or `VTIME` from the interruption, which is late but never early.

**Options.**

| option | verdict |
|---|---|
| `se.exec_start` in `/proc/TID/sched` says when the thread last ran | it is on its core's own clock. On one virtual machine those of 32 cores were 36 s apart, and a sleeper can change cores. A timeout could end early |
| the samples say since when a process has used no CPU time | only if all its threads sleep, and such a process is hardly ever moved. Not built |
| refuse the move during such a wait | a thread that loops in one would keep its process at home for good. Not built |

**State.** Open. `tests/cases/timeout-doubled-by-move` shows it, and is expected to fail.
