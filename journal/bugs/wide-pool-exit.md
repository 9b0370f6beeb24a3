# The keeper of a wide pool served nothing for minutes when the job first spread

## How it showed
A Python pool of 4,800 workers gave its result after 93 s. It had not ended 250 s later, and `roam ps` answered nothing meanwhile. Natively that end takes 25 s.

## Cause
When a job's first process leaves, the keeper looks in each one at home for [open files under `/proc`](kept-stat-file.md). A pool's worker has two descriptors for each elder sibling,
so that took time by the square of the pool's width, on the tracing thread: 23 million looks for 4,800 workers, at over 10 µs each. Each look also has the kernel keep an inode.
It could come at any time in the job. With empty tasks the first move may be as late as the pool's end, or never, which is why some wide pools were fast.

## Fix
The job's processes share 65,536 looks, with at least 32 for each. Reads of the descriptors beyond a process's share are all shown to the keeper, which then looks at the one that is read. So the answers are as exact as before.

| Python pool, 9,000 empty tasks and 20 that compute, on three busy nodes of one core; one run each | slowest `roam ps` | whole job |
|---|---|---|
| 600 workers, before | 2.8 s | 17 s |
| 1,200 workers, before | 18.6 s | 55 s |
| 1,200 workers, after | 0.6 s | 22 s |

The pool of 4,800 has not been run again, so that this was its cause is inferred from the smaller ones and their profiles.

## Test
`tests/cases/wide-pool-exit`. The keeper used 30 s of CPU time without the fix, and 1.1 s with it.

## Cost
In a job that has spread, a process at home with more descriptors than its share gets one more filter, and stops at each read of its higher ones. Among 100 processes the share is 655.

## What is left
A move still looks at each descriptor of the one process that leaves, three times.

## Attacks
In a job of 200 processes with 900 descriptors each, a second reader read the `/proc/PID/stat` of a worker that had computed away for 1 s. All showed that second: a descriptor beyond the share that was open before the move,
its duplicates at 10, 1,024, 1,025, 5,000 and 15,000, one that was opened after the table had grown, and that one in a thread, after a fork and after an exec. A `signalfd` was not tried.

The fix changed no existing test.
