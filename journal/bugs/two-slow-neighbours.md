# Two hosts with slow links delayed a third's large calls

## How it showed
Two processes on hosts with links of 10 Mbit/s each wrote 64 MB at a time. Writes of 3 MB by a sibling on a fast host waited for them, for up to a minute each.

## Cause
Large calls [take turns in a budget](big-reads.md). A slow one moves to a spare budget, but there was only one, so the second slow call kept the usual budget.

## Fix
The budgets are there only to save home's memory. So a slow call that finds the spare one taken leaves the usual one all the same, if the job's part of home's free memory is ten times what all its such calls have (`Overflow` in `home/src/calls/budget.rs`).
That covers three copies of it, and of a like call in each budget. A desktop with 8 GB free has room for a dozen slow hosts of one job.

On a home with less, the slow call stays in the usual budget. The same part of the free memory then goes to the calls that it holds up, as far as those fit. So the bound on memory is unchanged.

**Still open** if the call that waits is too large for that as well. All three calls are then whole in memory that home does not have, so the wait is the lesser evil: a keeper that is killed takes its job with it. A cure would have to send a call's data in pieces straight into its deputy.

## Test
`tests/cases/two-slow-neighbours`, and `slow-neighbours-full-home` on a home of 384 MB. `slow-neighbours-no-room` has writes of 40 MB there, and is expected to fail.

## Cost
On a slow network a keeper can use more memory. A fast host still waits until each slow call before it has been found slow, which takes 2.3 s for 64 MB.

## Attacks
Many jobs together [filled their home](slow-calls-of-many-jobs.md), which is mended.
With a dozen or more jobs that each flood the same links, on four busy cores, some hosts were also taken for silent and their processes lost. With 17 jobs there were 2 such losses before this fix, at least 12 with it, and 2 once it had been mended. That was [another bug](flooded-link.md), which is mended only in part.

On a home of 384 MB, five fast hosts made calls of 3 to 20 MB for 12 s beside two slow ones with 64 MB. Nothing was lost or cut short. The keeper took at most 99 MB for writes and 212 MB for reads.
The calls of up to 12 MB went round, 90 times or more each. Those of 20 MB mostly waited, as in `slow-neighbours-no-room`.
