# A truer simulator

**State: merged.** The last section says how near it is now. The others describe its first version.

## The problem
The simulator called 15 of the scheduler's 43 methods. Nothing allocated, came home, failed or crashed in it, and home's work was nearly free. It scored 0.05 to 0.2 above real nights.

## What that commit has
`model/` is the world, and knows nothing of `sched/job`. It tells of events and counters, and takes two orders: hold, and move. `keeper.rs` alone drives the scheduler.

- Allocations and large reads at home; hosts that pause guests and put them on the disk; calls that work only at home; timers; heavy starts.
- Moves that fail; nodes that crash, with the lease's delay, and come back; nodes with unequal cores, memory, links and speeds.
- The tracing thread as a queue; calls that queue at a busy home; files and inputs that share the links with images.
- After each step: no node is out of memory or beyond its cores or link, no task is lost or doubled, and the scheduler knows who is held and who moves.
  After a healing: every job ends, none stands still for 30 s, and no node is idle for 30 s beside a held process.
- `roam-sim lab [FILE]` replays what `make bench BENCH="night --record FILE"` wrote.

| cost | value | measured by |
|---|---|---|
| tracing: a C program's birth and move; a wrapper's commands | 4.5 ms; 12.5 more | `perf` and thread times over 2,000 births. The split into 1 and 3.5 ms is a guess |
| tracing: a start of scipy at home; away | 100 ms; 324 ms in 2,416 calls | the same |
| tracing: a signal | 0.5 ms | inferred: 1,000 guests with 2,000 signals a second saturate it |
| a call, at each end | 55 µs | docs/benchmarks.md |
| a GB: sender, receiver, home serving a read | 1.3 s, 2.3 s, 8 s | moves of 1 GB, and reads, at 1 Gbit/s |

None was fitted to a score. Left out: the helper processes of pipelines and scripts, locks held by held processes, the time of the disk and of compression, replays from an image, and the keeper's cost of sampling.

## How near it is
The mean of eight seeds. The model was written before the larger night had been seen, and no later change was aimed at either.

| lab, simulated | median | slowest | goodput |
|---|---|---|---|
| twelve two-core nodes, processes of 15 s, an idle machine | 0.799, 0.894: **+0.095** | 0.511, 0.734: **+0.223** | 0.896, 0.950: **+0.054** |
| five one-core nodes, processes of 2 s, a busy machine | 0.563, 0.703: +0.139 | 0.519, 0.581: +0.061 | 0.709, 0.847: +0.138 |

| the first night's jobs | ticker | table | scripts | pipelines | imports | wide pool |
|---|---|---|---|---|---|---|
| efficiency: lab, simulated | 0.86, 0.96 | 0.51, 0.73 | 1.00, 0.94 | 0.79, 0.78 | 0.80, 0.89 | 0.74, 0.91 |
| moves | 31, 34 | 58, 33 | 25, 29 | 24, 24 | 58, 52 | 4, 4 |

So it is still about 0.1 too high, and most wrong on the table, whose processes move 58 times in the lab and 33 in the model. One clean night is too few to say more, and the lab's own scatter on it is unknown.
In that night's ticker, a call cost the keeper some 220 µs outside its tracing thread (its moves included), and not 55. Processes of the wide pool took 1.17 times their native CPU time, which the model has no cause for.

## The tests that fail
Their limits, seeds and workloads are unchanged. Perturbing the model until they pass would have hidden what they say.

| test | in the old model | in the new |
|---|---|---|
| `a_sweep_is_nearly_as_fast_…_and_leaves_young`: under 300 MB moved | passes with its three seeds; over 30 seeds the mean is 232 MB, and 3 are above 300 | the mean is 234 MB, and 7 are above, seed 1 among them. It counts a few chance moves of 50 MB in the last wave, and passed by luck |
| `processes_that_have_shrunk_fill_every_core`: within 30 s | 16 s | 37 s, with each of 12 seeds |
| `home_counts_as_saturated_…` | passes, with a keeper that may use more cores than its home has | `why` says that no node has an idle core. Not looked into: it may be the model |
| `every_job_ends_after_a_storm` (new) | | seeds 1 to 6 pass; in seed 7 a node is idle for 30 s beside held work |

## What it says of the scheduler
All simulated, and not confirmed in the lab.

1. **All of home's processes can be held while its cores are idle.** In the test of shrinking, eight had grown to fill home. None ran there for 30 s, and they left one at a time.
2. **"Its link is already full of moves" can break the fifth promise.** In seed 7 of the storm, grown processes of 292 MB waited for that reason while an idle node had nothing for 30 s. That cluster has links of 100 Mbit/s.
3. **A core is granted again without bound.** `docs/placement.md` says "a second time". A one-core host whose guests waited for a saturated home had granted three after 35 s, all to one job (`node/unused.rs`).

## Wrong turns
- Newborns at first ran for one step before their keeper heard of them, which doubled a sweep's bytes.
- A large read's bytes followed the host, not the process, so a crash of a former host left it waiting for ever. The demand for progress found that.

## Fitted to a night of db09240
| lab, simulated | median | slowest | goodput |
|---|---|---|---|
| that night, before | 0.714, 0.867 | 0.635, 0.727 | 0.795, 0.944 |
| that night, fitted | 0.714, 0.751 | 0.635, 0.652 | 0.795, 0.838 |
| the night of 6ea925e, with the same costs | 0.799, 0.869 | 0.511, 0.722 | 0.896, 0.935 |

Two costs were taken from that night's own breakdown, so the second row is no prediction. A call costs 135 µs at each end, and not 55. And programs take more CPU time than natively: appenders 12%, pools 6%, and chatty ones 14%, to which a guess of 13% was added for their runners.

Four things changed after that. A table is fetched once for each host. A signal no longer costs a whole step, which had stopped tickers for good at steps of 250 ms. A pool's workers sleep before their first task.
And a workload that a test shrinks does so at once, held processes included, as in the old model. With that, and with [futile guests](futile-guests.md) and [fewer moves](lending.md), all four tests pass unchanged.
The storm's seed 7 now has another table, so its weakness is not known to be mended.

**It is too gloomy for one job on hundreds of cores.** Calls get cheaper in batches, and heavy starts still have their old costs. On 63 desktops it gives tickers 0.41 even at 60 µs a call, where separate machines had 0.57, and imports do not end in 150 s, where they took 118.
It also lacks the 680 trials with which those machines moved tickers between equally crowded hosts. Two cures for that are in commit 84e7bac5, unmerged since nothing here can judge them: a young guest that waits for home keeps its core, and a caller is tried only on a less crowded host.
