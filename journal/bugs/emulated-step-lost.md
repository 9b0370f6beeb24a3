# A first single step that the runner carries out gives no SIGTRAP

**Found by** a model trying to break the fix.

**How it showed.** A guest set the trap flag, and its next instruction was `rdtsc`, or a store or an atomic addition to shared memory. It got one SIGTRAP fewer than natively. Before 26eae68f it got two fewer.

**Cause.** By reading: the instruction faults, and the runner moves the thread past it without a look at the trap flag.

**Open.** [`emulated-step-lost`](../../tests/cases/emulated-step-lost) shows it.
