# A small placement

The present placement was kept, and given [loans](lending.md).

**State: a prototype that only the simulator runs, and not merged.** It is `crates/sched/src/small` in commit de066d77, on the branch `placement-small`, beside [the truer simulator](simulator.md).
`cargo run --release -p roam-sim --features small means` gives its figures, and without the feature the present placement's.

## The problem
The present placement has some 140 constants, and each review makes two dozen passes over the job ([costs](decisions-at-scale.md)).

## The design
It has 1,100 lines, 27 constants and seven rules, which head `small/mod.rs`. A process is waiting, running or moving.
Every change to one goes through `Books::change`, which takes it out of the totals and the ordered lists, and puts it back. A rule looks only at the front of a list, so no decision walks the job. Their time has not been measured.

## How it does
All of this is simulated, and that simulator is still 0.095 above the lab's median. So it shows only that the two are close, and not which is better. It also has heavy starts at their cost before hosts made them.
Each night has six jobs, of kinds drawn by its seed. The rules were written against seeds from 1, and these are the means of new ones, from 101.

| nights | placement | median | slowest | goodput | moves a worker | GB moved |
|---|---|---|---|---|---|---|
| 16, on 12 nodes of 2 cores, processes of 15 s | present | 0.771 | 0.522 | 0.862 | 1.17 | 12.1 |
| | small | 0.782 | 0.462 | 0.841 | 1.40 | 10.9 |
| 4, on 20 nodes of 8 cores, processes of 60 s | present | 0.890 | 0.553 | 0.753 | 1.08 | 44.2 |
| | small | 0.898 | 0.530 | 0.750 | 1.08 | 43.7 |

So with under a quarter of the code the median is the same, and the slowest job is worse. Neither is near a median of 0.92 and a slowest of 0.80. The full-size night was not run.

## What each rule gains alone
The median of those two sorts of night, with seeds from 1, and one rule switched off. Differences of 0.01 are probably chance.

| without | 15 s | 60 s |
|---|---|---|
| nothing | 0.802 | 0.917 |
| any move of a grown process | 0.688 | 0.721 |
| starting the last wave on shared cores | 0.795 | 0.851 |
| moves from one shared core to another | 0.791 | 0.894 |
| overlapping the waits of callers | 0.785 | 0.916 |
| spreading the share by the work left, and not by load | 0.793 | 0.922 |
| turns | 0.809 | 0.911 |

- **Second moves are worth more than any other rule.** Without them 0.1 and 0.4 GB move in place of 10 and 49, but the median falls by 0.11 and 0.20. The guess that they are mostly waste was wrong, in this model.
- **Spreading the share by work gains nothing** that these nights can show, and can go.
- **The kinds that score worst alone are bound by home.** On 20 nodes of 8 cores, jobs that read a table score 0.04, heavy starts 0.29 and appenders 0.44, where the other kinds have 0.81 to 0.97. Placement is unlikely to lift the slowest job while those costs stand.

## What it lacks
It passes 21 of the 29 tests of placement in that simulator, the storms among them. These fail, with their limits unchanged:

| tests | missing or wrong |
|---|---|
| two on callers | it has no saturation, no return of a process that is slower away, and next to no `roam why` |
| a host with fewer free cores than the threads | it never uses one |
| processes of 2 GB on a lone home | they do not end in time. Home cannot put a process on the disk |
| two on turns | growers at a barrier are too slow, and turns take half of home's memory |
| a job that fits a home which has just been busy | it leaves |
| the last wave of equal processes | 0.84, where 0.88 is asked. It has no time slices |

It also lacks `--on`, `--max-cores`, `--memory`, stopped processes, inherited memory, and what jobs tell each other of allocations at home.

## Next steps
1. Record more lab nights, and give the simulator today's costs of starts, inputs and tracing. It also panics in `roam-sim alone` with the present placement, which orders a launcher or an ended process to move in the job with a table.
2. Let home put its own processes on the disk, so that the rules on memory are not needed.
3. Mend the eight tests, put the prototype behind a switch in the keeper, and run the cases.
