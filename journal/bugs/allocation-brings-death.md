# A guest is killed at home for an `fallocate`

**Found by** a model trying to break [the fix of calls that fill memory](filled-inside-call.md), which brought it.

**How it showed.** A guest of 300 MB allocates 330 MB of a memfd, and its home has 600 MB. It comes home, and the kernel kills it. At 1505b09d, or in steps of 10 MB, it ends well.
In a second form a guest of 280 MB allocates 20 MB, while its parent has 380 MB and is tied to home by an `mlockall`. The job ends by the kernel's SIGKILL after over 20 s.

**Cause.** `consider_shared_filling` asks whether the guest could fit home without what the call fills. `begin_return` then drops a fill that could never fit, as it does for a read's buffer. But an `fallocate` fills all that it names.

**Open.** `tests/cases/allocation-brings-death` shows the first form, and is expected to fail.
