# Parents that take much memory on their way to a lost child overfill their home

Mended: see [cause-unbraked-growth.md](../cause-unbraked-growth.md). What follows is from before that.

**Open, but much rarer.**

## How it shows
Eight parents are held on a full home when the host of their children crashes. Each has over 100 MB yet to take before it next calls `waitpid`. The kernel killed some in every run.

## Cause
A parent whose child is lost ran for 3 s, whatever else should hold it, and only [8 MB are kept](woken-parents-fill-home.md) for each.

## What was done
A parent that is killed never sees the loss, so a late notice is the lesser harm. One that has taken more than its 8 MB is now held again, but only once half of home's last memory is gone too
(`Site::is_exhausted`, `save_memory` in `sched/src/job/holds.rs`). A grant says how much that is. Until then it runs as before.

A first version held only those that had grown since the last sample. Eight parents on one core each got a time slice before that, and one was killed in 1 run of 3. With all held at once, none was in 10 runs.

## Why it is still open
What is left then is a thirty-second of home, 19 MB in the case, and only samples guard it. A keeper that is some 30 ms late loses that.
And a parent that is held hears of its child when it gets memory, which can be after the promised 10 s. Both promises could be kept only by putting processes at home on the disk.

## Test
`tests/cases/hungry-parents`, which is still marked as expected to fail, since it depends on the keeper being in time.

## Marked cases for what is left
`tests/cases/woken-parents-held` shows parents that are held again, and see their losses late.
