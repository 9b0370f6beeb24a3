# One late sample left two processes unable to finish, and one was killed

## How it showed
`placement::memory::processes_that_would_fill_their_home_at_once_take_turns` failed once among all the other tests: after 32 s, one of three workers was killed. Alone it passed 200 times in 200.
With the keeper stopped for 80 to 300 ms just after the workers had allocated, it ended in the same way in 4 runs of 12.

## Cause
Each worker allocates 700 MB on a home of 1 GB. The first is granted that. The second does not fit, but was let [use what the first would leave](home-filled-at-once.md), under the watch of samples.
If a sample came late it took more, so that neither could finish. Both were held, and after 20 s one was let go at its own risk.

## Fix
An allocation that does not fit now also waits while earlier ones of its job have more than 16 MB left to touch, for 10 s at most (`sched/src/job/pledge.rs`).
A process that has just allocated over 192 MB is sampled often for a second, whether or not it has been seen to grow. With the keeper stopped as before, 12 runs of 12 ended well.

A keeper that is late while such a process runs alone can still let it overfill home.

## Test
`one_that_does_not_fit_waits_until_a_large_one_before_it_has_been_touched` in `pledge.rs`. The trial with a stopped keeper depends on timing, so it is not a test.

## Cost
A process that reserves more than home has can wait for up to 10 s beside siblings that keep filling large allocations.

## Attacks
A second reader stopped the keeper for 50 ms to 1 s just after the last of three workers had allocated 700 MB, on a home of 1 GB with no host. Nobody was killed in six runs.
Four workers that each reserve 3 GB, and fill 150 MB of it at a steady pace, ended in 1.5 s with no host, as they do natively.

By reading, the wait of 10 s is for each process. So a script whose commands each reserve more than home has can wait that long for each, beside a sibling that keeps filling large allocations, if no host takes them.

## Second reading
`only_a_large_allocation_waits_for_other_jobs_and_not_for_good` passes 0 for the new argument, which is the old case, and expects the same. It is as strict.
