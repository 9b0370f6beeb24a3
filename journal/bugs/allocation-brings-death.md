# A guest is killed at home for an `fallocate`

**Found by** a model trying to break [the fix of calls that fill memory](filled-inside-call.md), which brought it.

**How it showed.** A guest of 300 MB allocates 330 MB of a memfd, and its home has 600 MB. It comes home, and the kernel kills it. At 1505b09d, or in steps of 10 MB, it ends well.
In a second form a guest of 280 MB allocates 20 MB, while its parent has 380 MB and is tied to home by an `mlockall`. The job ends by the kernel's SIGKILL after over 20 s.

**Cause.** `consider_shared_filling` asks whether the guest could fit home without what the call fills. `begin_return` then drops a fill that could never fit, as it does for a read's buffer. But an `fallocate` fills all that it names.

**Fix.** Only a guest with one thread and less than 16 MB comes home for the call, and only if what it allocates could fit. Home's last memory has room for such a body, and it cannot grow while it waits.
Any other makes the call from away, as it did before. The host reports the size just before the call, since the last regular report may be from before the guest grew.

**What was weighed.**
- To come home whenever body and file fit at once. That brakes little, since the second of two such guests would not fit, and would allocate from away. And it moves a large body for nothing.
- To undo the part for guests altogether. A worker that is held at home before its call is sent away, so the part for home would be undone with it.
- To wait away for room for the file alone. That is the right cure, but the scheduler has no grant at home for a process that stays away. It was not attempted.

The old bug needs a job whose files overfill home, which natively dies too. The new one killed a job that ran under roam before. So the new one was worse.

**Test.** `tests/cases/allocation-brings-death`, `allocation-awaits-body` and `grown-guest-allocates`.

**Cost.** One more report for each `fallocate` of 16 MB or more by a guest.

**What is left.** Larger guests, and those with threads, can fill home with the call again (`tests/cases/larger-guests-allocate`).

A small guest still waits if its file would fit only into home's reserve: 170 MB, beside another job's 380 MB of 600 MB (`tests/cases/allocation-awaits-reserve`). Before the first fix that call went ahead.
It stays so, since a call that may use the reserve has no brake left, and a wait is better than the death of both jobs.
