# Parents that were woken for lost children overfilled their home

## How it showed
`placement::holding::a_parent_that_is_held_sees_a_lost_child_in_time` failed in 2 of about 40 runs: one parent had been killed for memory.

## Cause
A parent whose child is lost runs for 3 s, whatever else should hold it. Ten were held on a home that was full but for its last 64 MB, and each took another 4 MB or more on its way to `waitpid`.
Home then had 1,007 to 1,018 MB of 1,024 in use. With 24 parents one was killed in 10 runs of 10.

## Fix
A job counts 8 MB of home's memory as taken for each process there that has children, and is busy or held for memory (`sched/src/job/site.rs`). That is a quarter of the job's memory at home at most.
The ten parents now peak at 926 MB, and so do the 24.

Parents that need more than that on average to get to their `wait` can still overfill a full home. The alternative is that they hear of the loss late.

## Test
`placement::holding::parents_that_all_wake_for_lost_children_do_not_overfill_their_home`.

## Cost
Such a job is held for memory that much sooner.

## Attacks
The memory that is kept could hang a job that fits, which [has been fixed](look-memory-hangs.md). It is counted only at home, so it keeps nothing from a host.
