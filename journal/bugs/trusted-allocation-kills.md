# An allocation that did not fit ran on trust, although it only had to wait

## How it showed
The case `home-filled-at-once` failed once among all the others. The kernel's report shows two workers held at 203 MB, the third at 617 MB, and the keeper in a `clone3`.
With the keeper stopped for 150 ms just after the workers were told to grow, one was killed in 2 rounds of 12.

## Cause
The third worker's 500 MB did not fit. Many programs touch little of what they allocate, so it was [let run under the watch of samples](home-filled-at-once.md), until 192 MB were left.
In huge pages that and home's last memory go in some 25 ms. A keeper can be later than that, since it shares the core, and making a thread waits for a lock of the whole kernel's. Which of those it was is not known.

## Fix
An allocation that would fit without the job's other processes is no longer tried. It waits until it has a host, or they have left or ended (`Pledge::waits_for_siblings`).
With the keeper stopped as before, nobody was killed in 12 rounds.

Samples still stand alone behind an allocation that is larger than all that the job could have at home, one that has waited for 10 s, and one that is touched long after it was made.

## Test
`an_allocation_that_would_fit_without_its_siblings_waits_for_them_but_not_for_good` in `crates/sched/tests/full_home.rs`. The trial with a stopped keeper depends on timing, so it is not a test.

## Cost
On a home that its own job has largely filled, and with no host to go to, a process can wait once for 10 s with an allocation that it would hardly have touched.

## Attacks
A second reader repeated the case's rounds with random delays. Before the fix the kernel killed a worker at home in 8 of 88, and after it home's memory stayed under 915 MB in 190.
But workers now grow on the host, where [one could be killed](crowded-arrival.md).

Workers that each map 3 GB, and fill 500 MB of it, are still tried. One was killed in 7 rounds of 85. That needed no late keeper: samples were 12 ms apart, in which a core filled 270 MB.
They now come every millisecond while a process uses an allocation that does not fit (`OVERDRAWN_TICK` in `sched/src/job/mod.rs`), and one was killed in 1 round of 75. So this is rarer, and not mended.
Its test is `an_allocation_that_is_tried_is_sampled_before_a_fast_core_can_fill_home`, and its cost is those samples.

A third reader tried to keep those samples going, beside 100 sleeping processes on a home of 1 GB. A sleeper with 3 GB untouched left the keeper at 1% of a core.
A process that maps and unmaps 3 GB every 1.5 ms had it at 14%, stops included, and lost a tenth of its speed. Nothing was killed or left waiting.
