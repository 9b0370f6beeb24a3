# One of three processes on two cores could fall far behind

## How it showed
`shares::the_last_few...` failed twice on a slow virtual machine. In 21 runs of a replica, the ratio of most to least CPU time was
under 1.08 in 20, and 1.13 in one. The test allows 1.25.

## Cause
When the process that has a core to itself is paused, the kernel chooses which of the other two moves there, if either does. The one that stays is then the fast one.
In that run the hindmost lost thirteen times running, and nothing bounded that.

## Fix
Once the hindmost is 400 ms behind another slow one, that one is paused too and goes on first. It wakes on the idle core, which leaves the hindmost alone.

## Test
`crates/sched/tests/time_slices.rs`.

## Cost
Speed: a core is idle for about 12 ms in each such turn.
