# The night

This tells of the first placement, which was [replaced](grants.md). Its code and its simulator are in b2a965d.

Forty researchers share 4,800 cores. `sim/src/night.rs` deals the jobs and `score.rs` judges them, for the simulator, the lab and separate machines alike.
The figures of record are in [docs/benchmarks.md](earlier-benchmarks.md#the-night); this is how the policy got there.

## Fair shares lose the last wave
The first simulated night kept 0.99 of the cores busy, and its median job still scored 0.83. A fluid gives a job its share to the end. A real job starts its
last process about half a process length before the fluid would end, and then uses ever fewer cores; with six waves that is a tenth, and with two a quarter.
The guess had been that the time went in moves. It does not: goodput is the same under every policy that preempts.

| simulated: 100 desktops, 20 jobs, ten-minute processes; seeds 1, 2, 3 | median | slowest | GB moved |
|---|---|---|---|
| placement at birth only | 0.79, 0.65, 0.60 | 0.35, 0.30, 0.21 | 1 |
| fair shares by preemption | 0.84, 0.81, 0.83 | 0.74, 0.63, 0.67 | 530, 517, 494 |
| with loans | 0.93, 0.95, 0.93 | 0.67, 0.64, 0.59 | 483, 406, 528 |
| with turns | 0.89, 0.90, 0.88 | 0.77, 0.63, 0.70 | 919, 1,043, 1,035 |
| **with both, as built** | 0.93, 0.95, 0.96 | 0.82, 0.74, 0.79 | 932, 759, 932 |

`cargo run --release -p roam-sim evening` prints this. Every loser is the real code with one sense taken away.

**Loans** (`job/closing.rs`, `Shares::lend`). A job whose work left for each core is under 1.5 times its longest process says that it is *closing*. The others then lend
it up to a quarter of their shares, so that its last processes start at once. They have it back, with the borrower's own cores, a process length later. A job in which nothing has
ended cannot say so, or an endless one would borrow for ever. Notices of 1.25 and 2 lengths, and loans of 0.6 instead of 0.25, moved the median by 0.04 at most; the small loan
keeps shares nearly fair at every moment.

**Turns** (`job/turns.rs`). Loans left the slowest jobs as they were. Those had 1.2 to 1.4 waves: by the time that a process ends, the second wave is lost. So while at most 0.6 processes
wait for each core, one that is a quarter of a length ahead is stopped, and the one furthest behind takes its core. With up to one waiting for each core, 60% more bytes moved and nothing was gained.

| simulated: equal processes on 24 cores | 30 × 20 s | 30 × 600 s | 54 × 20 s | 54 × 600 s | 126 × 600 s |
|---|---|---|---|---|---|
| without turns: efficiency (moves) | 0.62 (29) | 0.75 (33) | 0.73 (53) | 0.93 (63) | 0.98 (144) |
| with turns | 0.62 (29) | 0.94 (67) | 0.95 (69) | 0.96 (104) | 0.98 (152) |

The first column stays. Until a process has ended, its job looks like an endless one in a balanced cluster, which should make no moves; so blind turns last 120 s. An endless job with
a few more processes than cores does swap them that often at first, and then ever more rarely.

**Stopped processes wait where they are** while their job has a whole wave of newborns to send instead. That cut the bytes moved by 30% at no cost in time (193, 198 and 245 GB became 134, 142 and 174, on 80 desktops
with smaller processes). It costs memory on hosts, whose ledgers count it. Turns spend more than this saves: the full night moves 8 TB, against 3 TB with shares alone, or about 0.4% of the cores' time.

**The slowest job stays below 0.80.** In the smaller nights it is mostly a sweep, whose longest process is four to nine times the mean and cannot be told from the others until it has run.
Only starting all of a sweep at once, on the others' cores, would cure that. That is no longer a fair share, and was not built.

## A host that loses processes
It goes to the end of that home's list for an hour, the worst last. Shunning it was rejected: no work may wait for 30 s beside an idle node. So it is spared while any other node is idle, and used in a full cluster. Each home learns this for itself.

## What broke at each size
- **60 lab nodes**, before hosts answered reads: 159 chatty processes made 2,155 moves, and the night scored 0.41 on a machine at a load of 300. Guests that wait for home look idle, so more come, and then all wake.
- **100 machines, farm of 800 MB, a home with 2 cores and 8 GB.** First the launcher was held for load after 280 forks, and hosts that waited for the table granted their core up to four times; both are mended. The second run was worse. Children at home queued
  for the kernel's locks on their family's memory, in state D, and so looked asleep. It seems that this is why home started 330 more; one was killed for lack of memory. State D is now load, and a fork is expected to copy a quarter of its memory. The cure was tried only on a larger home.
- **Only 64 forks could wait for their table at once**, so 99 hosts took two rounds of a minute. Now 256 can.
- **The table took 60 s to reach 99 one-core hosts**, where one link would carry it in 15. They form one chain, as slow as its slowest hop, and when a hop fails the next turns to home. Not mended.
- **The overload stayed at home**: 56 of 2,000 processes left, for 0.3 million calls a second. Those at home stop for the keeper at every `getrusage`. That filled it, so it called itself saturated and kept them there. Stops at home no longer count as saturation.
  Then all 2,000 left, and reached 2.1 million. The keeper's main thread was still full; in a profile from the lab, half of it went in asking the kernel which of 2,000 tracees had stopped. The twenty that stay at home cause those stops.
- **Real nights score far below simulated ones**: 0.61 in a busy lab and 0.39 on 120 machines, against 0.91, with processes of 15 s. The simulator has no calls, so it cannot show the worst of it: chatty guests that wait for home look idle, their hosts take up to
  ten for two cores, and then stop them for other jobs' sake, 280 times for one job of 183. Turns then added 114 moves. Counting a guest that waits for home as load is the next thing to try. Why pools do as badly is not known.
- **2,500 simulated nodes** still fill their cores, but when all jobs start together there are 140 refusals for each move, against 33 on 600 nodes. Every home asks every host for all the cores that it was last known to have, and learns of one host at a time. That grows with the square of the cluster, and is what breaks next. Asking for one core after a refusal should divide it by eight.
- **10,000 nodes were not simulated to the end.** Every node keeps a report of every other, which is 3 MB in a daemon and 30 GB in the simulator, and the refusals would have taken it an hour and a half.
