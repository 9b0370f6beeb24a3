# SIGQUIT did not end a process during an outage

**Found by** a model testing recovery. With `ulimit -c` above 0, neither SIGQUIT nor a later SIGTERM ended the process until the outage was over.

**Cause.** A process comes home to dump its core. That return was refused, and the deputy took the SIGQUIT again and again, ahead of all higher numbers.

**Fix.** A process that is cut off ends by the signal at once. The cost is its core file.

**What failed.** The keeper first set the limit on cores from outside. That takes `CAP_SYS_RESOURCE`, which it may lack, so the deputy now sets its own.
That error showed another bug: a process that was lost for an error at one of its stops stayed in that stop for ever, and never got its SIGPWR. `Process::fail` now takes it out. No case is known that still leads there, so that has no test.

**Test.** `tests/cases/quit-in-outage`.
