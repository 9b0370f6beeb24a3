# A joblib script did not end if some of its workers had been held

## How it showed
A script with 24 workers printed its result, and then hung.

## Cause
At its end joblib sends each worker a last message, through a queue with three places, and gives up after finding that full fourteen times. Natively all workers are ready
at about the same time. Home made their heavy starts one after another, so the first had done all the work before most had started.

## Fix
For their first 10 s, up to 32 heavy starts for each of home's cores are made side by side, as [turns](stalled-pool.md) and within the memory for those.
Ordinary turns, even with all of home's idle cores, were not enough.

Workers beyond those limits still start late, so a far wider pool can hang in the same way.

The case still fails in about one run of three, where the native run takes 15 s or more. Letting those first starts go on past the 10 s, until each had had 2 s of CPU time, made no clear difference (2 passes in 3), and was not kept.
joblib doubles its pause each time that it finds the queue full and never resets it, so one stall of a second uses up ten of its fourteen tries. Any hold of a worker that has the queue's lock can do that.

### A second attempt, which failed too
A trace of a hung run showed that the first starts all stopped after 4.5 s, at about a third of their way: they had taken 460 MB of the job's 1.4 GB. On a home of one core the job is granted only half of what is free,
and each worker's share of the libraries counts in full. The two workers with a core then did all the work, and the others got ready too late for their last message.

Letting first starts take as much as they leave spare removed that stop, but then the 10 s ran out first: four runs of five hung. With 20 s as well, four of four hung, and those were not traced. All of these had two cores for three nodes, and native runs of 14 to 17 s.
Neither change was kept. Even the native run used ten of joblib's fourteen tries, so there is little room for any delay.

### A third attempt
It added to those two changes the one that was left: a worker that is held as it wakes for its last message got its first turn after 20 ms instead of a second. First starts had 30 s, and no memory was kept spare for them.
Two runs of four hung, against two of five without the change, on four cores. These were not traced, and nothing was kept.

By joblib's code, 24 messages through three places use up seven tries even if every worker is ready, and the other seven cover a first stall of only 127 ms.

### The fourth attempt, which was kept
All three had tried to speed up the late workers. But 22 starts on one core take 12 s however they are arranged, and the two workers that hosts had taken did all the work in 3 s. It is the early ones that have to wait.

A process that execs with four or more pipes beyond its standard streams is taken for a pool's worker (`sched/src/job/pools.rs`). None of a pool leaves home before all have started, and until then they have turns side by side without rests.
That ends when none is loading any more and one computes, when [one ends](renewed-pool-stays-home.md), when home runs short of memory, or after 25 s, for the promise of 30 s. It is not done for pools of up to four more workers than home has cores, or over 32 for each.

It passed all three runs on cores that were only partly busy. Beside a compiler, with native runs of 25 and 34 s, both hung.

## Test
`tests/cases/pool-starts-in-step`. `tests/cases/joblib-exit-hangs` keeps its mark, since it still fails on a machine that is too slow for those 25 s.

## Cost
The first worker of such a job is ready as late as natively. Hosts stay idle meanwhile, for up to 25 s, also for `multiprocessing` pools that use `spawn` and would not have hung. Each exec costs a look at up to 16 descriptors, which was not timed.

## Attacks
A second reader read the fix and found nothing, but tried no other programs.

## Why no rule for holding ends it
Late workers now have [their native share of home](../cause-rationed-turns.md), and that is not enough, by the numbers of the fourth attempt: a worker on a host is twenty times as fast as one of the 22 at home, with or without holds.
So `pools` stays. To be safe it would have to wait without a limit, which breaks the promise of 30 s.
