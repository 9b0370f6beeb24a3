# Keeping cores busy between processes

## Pools
Pool took 5 to 8 s longer than natively. Its events showed 23 moves, 0.45 s apart, the last at 10 s: each worker carried 50 MB. A worker sleeps
right after its fork, so it had been taken for a helper, and it had filled its table before the next sample.

| option | verdict |
|---|---|
| hold every fork beyond home's cores at birth | not built: 100 forks that only sleep would start a few a second |
| send sleeping forks away at once | not built: a pool that lives for 50 ms would take over a second |
| treat a sleeping fork's first waking as its birth | chosen |

A kind counts as a pool once more of its forks sleep than home would run. A new pool is sampled every 15 ms. Those that wake go on trial or
are held, and once one has proved long, those that still sleep leave too. In the lab (24 nodes, 96 tasks) 21 of 23 workers were away after 3.5 s, the
last after 5.1 s, and home sent 340 MB with the libraries. Before, the last left after 10.2 s.

## The gap
A trace of half-second tasks (lab, 8 nodes, a busy machine) showed 28 ms from one task's last write to the next one's first instruction of its own:

| | ms |
|---|---|
| the end is noticed, home is invited, asks and is granted | 4.7 |
| the move | 9.4 |
| the dynamic linker's 25 calls | 13.9 |

We had guessed that the move was most of it. With a round trip of 2 ms the linker alone needs 50 ms. A higher priority for home's daemon and
keeper showed no gain. Rather than shave each part, a host now takes one process beyond every four cores, so that the next is running when the
last ends. That had been tried for all jobs and rejected ([placement](placement.md)), because it slows the very processes that a job's end waits for. It is
now done only while a job's processes last under 10 s, more than two waves of them wait, and no other job does.

| 24 one-core nodes; simulated, with a gap of only 10 ms | 500 × 2 s | 400 × 0.5 s | 60 × 20 s |
|---|---|---|---|
| never | 0.999 | 0.990 | 0.975 |
| always | 0.996 | 1.007 | 0.824 |
| **while the job is brisk** | 1.007 | 1.009 | 0.975 |

A launcher that limits itself, like `xargs -P`, has no queue, and keeps the gap. That is the only comparison made in the lab: half-second tasks
scored 0.908 from a shell loop and 0.880 from `xargs` (medians of three, with ranges that overlap). Farm's cores were 94 to 95% busy, against 93 to 94% before.
So the gain is smaller than the gap suggested, and not shown beyond the noise.
