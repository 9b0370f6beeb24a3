# Growth at home that only samples see can get a worker killed

Mended: see [cause-unbraked-growth.md](../cause-unbraked-growth.md). What follows is from before that.

**Open.**

## How it shows
Workers fill their home by touching memory long after they reserved it, and the kernel kills one. So it did when they filled it with one large `readv`, which [has been mended](vectored-read-kills.md).

## Cause
No call comes before such a store, and a core can fill home's last memory between two samples.

## What was tried
Samples came as often as a core of 8 GB/s demands: every 59 ms on an empty home of 1 GB, in which a core has been seen to fill 1.3 GB of huge pages. They now come four times as often while the job's
processes at home have more untouched memory than home has room (`time_to_fill_home` in `sched/src/job/mod.rs`). That costs those samples.

This rests on that sum, and not on a run. The case passed 3 times in 3 afterwards, but 20 rounds of its stores after a sleep of 1.5 s had no kill either before or after.
A keeper that is 30 ms late still loses, so the case stays marked.

Stopping the process without the keeper was weighed, and not built. A cgroup's limit has [its faults](late-growth.md). A counter of page faults can raise SIGTRAP,
but a program that blocks that signal would not be stopped, and could find it pending.

Such a counter can send SIGSTOP instead, which nothing blocks and the tracer can swallow. That was tried with a small tracer, on Linux 7.3, against a program that blocks all signals and fills 400 MB:

| a stop after | outcome |
|---|---|
| 16 faults of huge pages | never more than 32 MB between two looks, with a tracer that was 100 ms late for each |
| 16 faults of small pages | 6,400 stops, and 1.6 to 2.2 times as long |
| 256 faults of small pages | 400 stops, and up to 1.5 times as long |

So it would close the gap, but it was not built into roam. A SIGSTOP discards a pending SIGCONT as it is sent, which the program could see in every run. Each thread needs a counter of its own, and each place that awaits
a stop would have to know that signal. On Debian's kernel the keeper would also need a further privilege.

## Test
`tests/cases/unseen-growth`, which is expected to fail. `a_reservation_that_could_fill_home_is_sampled_before_a_fast_core_can_touch_it` in `crates/sched/tests/full_home.rs` checks the pace.
