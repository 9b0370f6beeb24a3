# Workers that filled their home in their first moments were killed

## How it showed
Three workers of a pool woke together and took 500 MB each, on a home of 1 GB beside an idle host of 4 GB. The kernel killed some.

## Cause
They grew faster than samples came. And a pool's workers count as sleepers until they have computed for 30 ms, so the job seemed to have no workers at all.
One that was held was therefore released at once into home's last memory, as if it were all that the job had.

## Fix
Their allocations are [granted before they are used](home-filled-at-once.md). A sleeper that has woken, or is held for memory, now counts as a process at work (`Process::has_begun`).

## Test
`tests/cases/young-workers-killed`.

## Cost
See [home-filled-at-once](home-filled-at-once.md).

## Attacks
See [home-filled-at-once](home-filled-at-once.md#attacks).
