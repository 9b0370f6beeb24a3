# The first process of a container repeated its crash for ever

**Found by** a model testing clients. A bad pointer or a failed `assert` gives status 139 natively. Under roam the process never ended.

**Cause.** Linux drops a signal with the default action for the first process of a PID namespace. It makes an exception for a fault, but only if the thread is not traced.

**Fix.** The keeper lets such a thread go, and it meets the fault again untraced (`Tracer::let_crash`). Its trap flag is set, so that it gets no further than one instruction if the fault has gone meanwhile. The cost is that flag, and a full signal mask, in its core file.

**Tests.** `tests/cases/container-crash-spins`, and `container-first-signals` for a second thread and a breakpoint.
