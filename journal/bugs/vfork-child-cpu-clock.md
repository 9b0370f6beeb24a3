# A `vfork` child on a host reads its parent's CPU clock

**Found by** a model testing the core.

**How it showed.** A newborn child of `vfork` read 513 ms from `CLOCK_PROCESS_CPUTIME_ID`, which was its parent's time.

**Cause.** `Body::cpu_clock_ns` takes the body's meter for a process's own clock, also for a thread of another group.

**Fix.** A `vfork` child is given the time of its one thread, as `getrusage` gave it already.

**Test.** `tests/programs/regressions/vfork-child-cpu-clock.c`.
