# A first single step that the runner carries out gives no SIGTRAP

**Found by** a model trying to break the fix.

**How it showed.** A guest set the trap flag, and its next instruction was `rdtsc`, or a store or an atomic addition to shared memory. It got one SIGTRAP fewer than natively. Before 26eae68f it got two fewer.

**Cause.** By reading: the instruction faults, and the runner moves the thread past it without a look at the trap flag.

**Fix.** The runner carries out no instruction for a thread whose trap flag is set. The process comes home and runs it there (`Body::would_lose_step`), as it would have after its first trap.

**Cost.** One more reading of the registers for each instruction that the runner carries out.

**Test.** `tests/cases/emulated-step-lost`.
