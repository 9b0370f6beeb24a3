# Earlier benchmarks

The figures of earlier commits, with every run and miss. [Today's](../docs/benchmarks.md) and [the methods](../bench/README.md) have pages of their own. "Now" below means the commit that is named.

Every figure here is from the [lab](../docs/lab.md), on an otherwise idle virtual machine with 32 AMD EPYC cores, 125 GB and
Linux 6.18, unless it says otherwise.

The **baseline** for all speed work is commit `a98540db315efdb17479b206554dc4fbe26fe0a4`: the first in which a job
spreads by itself. Other figures name their commit.

## Running them
As root. A part prints every run with its seed, checks every result against the native run's, and ends with its headline.

```sh
make bench                                      # every part, three runs of each workload
make bench BENCH="sweep farm pool chatty --processes 500"
make bench BENCH="threads appender wide-pool equal no-slower"
make bench BENCH="imports ticker pipelines scripts table"
make bench BENCH="night --night-seed 1"
make bench BENCH="farm pool --binary ../old/roam --binary target/release/roam"
make bench BENCH="farm --processes 2000 --megabytes 800"
make bench BENCH="peers fan-out"
make bench BENCH="speed call move"
make bench BENCH=--help
git worktree add ../baseline a98540db315e && make -C ../baseline bench BENCH=sweep
```

Whole jobs run on six four-core nodes with 1 Gbit/s links and 1 ms added to each round trip, or on what fits into three quarters of a smaller
machine. `--nodes`, `--cpus`, `--link` and `--delay` change that. Several `--binary` take turns on the same jobs, against the same native runs, in the night too.
To measure an older commit with today's workloads, build it in another folder and name its binary so.

The night runs on twelve two-core nodes with the same links. Six researchers have 150 processes of 15 s, and the seed draws their six kinds of job from the twelve [workloads](#whole-jobs).
`--kinds` and `--researchers` choose otherwise, and `--share` gives many nodes with a part of a core each. A run takes over five minutes, half of it for the native results.

## One home and 504 cores
*Separate machines*: 63 with eight cores, a round trip of 2 to 3 ms, and speeds that differ by half or more. Each job has one to three waves of short processes, and cold caches. Each row is the latest run of its kind.
The targets are 90% of the cores within 20 s, and an efficiency of 0.90 with processes of two minutes, which have not been run. [The journal](five-hundred-cores.md) has every run and its commit, and [the commands](../bench/README.md#on-separate-machines) are below.

| job | size | 90% of the cores after, s | efficiency | largest loss |
|---|---|---|---|---|
| farm | 1,008 × 25 s × 100 MB | 3.5 | 0.89 | last wave |
| scripts | 1,008 × 25 s × 100 MB | 10.5 | 0.75 | last wave |
| table | 504 × 39 s × 200 MB | 7.5 | 0.63 | slow hosts |
| pool | 1,512 tasks × 17 s × 100 MB | **25.5** | 0.59 | last wave |
| ticker | 1,008 × 25 s × 100 MB | **never** | 0.50 | unevenly filled hosts |
| imports | 1,008 × 38 s × 100 MB | **40** | cut off at 150 s; 0.52 in the run before | the same, and cold hosts |
| pipelines | 1,008 × 12.5 s × 100 MB | **never** | cut off at 150 s, in its longest process | its own tail |

## What one home can serve
A home with eight cores, on a quiet virtual machine with 32. Each figure is the range of three or more runs of `make bench BENCH=PART`. Its journal entry has the commit, the lab and every run.

| part | | `6ea925e` | now | target | what bounds it |
|---|---|---|---|---|---|
| [`births`](cheap-births.md) | small programs sent away and reaped, a second | 263 to 277 | 934 to 951 | 2,000 | home's CPU time, 7 ms each |
| [`script-rate`](cheap-births.md) | scripts of eight commands, a second | 50 to 52 | 125 to 126 | 300 | the same, 53 ms each |
| [`signals`](guest-signals.md) | handled by guests, a second | 3,000 to 3,400 | 17,400 to 21,500 | 20,000 | wake-ups of home's threads |
| [`pool-rate`](pool-trips.md) | a `Pool`'s tasks a second, at 1 ms | 64 to 71 | 176 to 199 | 200 | three trips under its lock |
| [`mixed`](passes.md) | million calls a second from 250 hosts, with `--patch-libc` | 1.0 to 1.1 | 4.7 to 5.0 | 10 | the lab's hosts |
| [`starts`](leased-view.md) | trips of a later start with scipy | 2,374 | 98 | 100 | a host's first takes more |
| | its ms of home | 686 to 850 | 58 to 70 | 25 | not profiled |
| [`input`](input-chunks.md) | 1 GB to 100 hosts, in bare copies | not run | 2.5 to 2.7 | 2 | the 30 cores that the lab's hosts share |

## Starts, timers, pipelines, scripts and inputs
[The journal](workloads.md) has every run, and those that were lost.

**Each alone**, on a quiet virtual machine with 32 cores: six four-core nodes, 1 Gbit/s, 1 ms. The jobs have 96 processes, fewer than the default of 500 or 200, so their start weighs more.
Both binaries ran the same three jobs in turn, and every job that ended had the native results.
`make bench BENCH="ticker pipelines scripts imports table --processes 96 --binary OLD --binary NEW"`:

| workload | commit | efficiency: median, worst | medians: 90% worked after, s | for each process: keeper, ms | tracing, ms | trips | MB out |
|---|---|---|---|---|---|---|---|
| ticker | `6ea925e` | 0.835, 0.811 | 3.8 | 40 | 11 | 190 | 0.5 |
| | `07edf75` | 0.846, 0.836 | 3.4 | 40 | 12 | 188 | 0.6 |
| pipelines | `6ea925e` | 0.909, 0.900 | 1.2 | 30 | 20 | 40 | 0.1 |
| | `07edf75` | 0.918, 0.862 | 1.0 | 33 | 24 | 35 | 0.1 |
| scripts | `6ea925e` | 0.883, 0.870 | 1.4 | 40 | 30 | 37 | 1.2 |
| | `07edf75` | 0.847, 0.807 | 1.6 | 47 | 36 | 37 | 1.3 |
| imports | `6ea925e` | 0.752, 0.701 | 11.8 | 248 | 91 | 8 | 14.9 |
| | `07edf75` | 0.723, 0.629 | 12.0 | 287 | 124 | 8 | 15.7 |

**The table** scores 0.84, and 0.80 at worst, at `37284a1`. With `6ea925e` it had not ended after 155 s, where natively it takes 11 s.

**One night** of `6ea925e`, on an idle machine, with every result the native one: `make bench BENCH="night --night-seed 2 --runs 1 --kinds wide-pool,imports,ticker,pipelines,scripts,table"`.
The median job scored 0.799 and the slowest 0.511, and goodput was 0.896. The targets of 0.90, 0.80 and 0.90 are **all missed**. A worker moved 1.44 times.

| job | size | efficiency | moves | for each process: keeper, ms | tracing, ms | trips | MB out, in |
|---|---|---|---|---|---|---|---|
| ticker | 17 × 26 s × 153 MB | 0.858 | 31 | 450 | 116 | 1,486 | 29, 108 |
| table | 29 × 13 s × 200 MB | 0.511 | 58 | 962 | 304 | 21 | 276, 125 |
| scripts | 20 × 16 s × 122 MB | 1.000 | 25 | 88 | 44 | 32 | 72, 110 |
| pipelines | 18 × 32 s × 184 MB | 0.794 | 24 | 181 | 90 | 169 | 134, 75 |
| imports | 49 × 23 s × 91 MB | 0.804 | 58 | 354 | 145 | 84 | 46, 25 |
| wide pool | 17 tasks × 20 s × 29 MB | 0.737 | 4 | 263 | 161 | 27 | 192, 233 |

## Programs that stay at home
These make the calls at which a keeper stops them. `make bench BENCH=at-home`, on a home with four cores of a quiet virtual machine with 32 cores. Seconds: the median of three runs, and the worst.

| program | natively | `6ea925e` | `94384eb` |
|---|---|---|---|
| Python with a thread prints 50,000 lines | 0.13 | 7.50, 7.82 | 6.92, 6.99 |
| `Pool.map` of 15,000 empty tasks | 1.12 | 5.53, 5.58 | 3.41, 3.43 |
| Python runs 1,000 commands | 0.99 | 1.81, 1.90 | 1.96, 2.23 |
| bash runs 1,000 commands | 1.19 | 2.08, 2.29 | 2.25, 2.29 |
| bash reads 50,000 lines | 0.27 | 0.32, 0.36 | 0.29, 0.29 |
| 5,000 threads in turn | 0.27 | 1.47, 1.57 | **3.47**, 3.60 |

## What the fixes since `6ea925e` cost
`make bench BENCH="farm sweep pool threads --processes 96 --binary OLD --binary NEW"`, on a quiet virtual machine with 32 cores. Both binaries ran the same three jobs in turn. Every result was right.

| efficiency: median (range) | `6ea925e` | `94384eb` |
|---|---|---|
| farm | 0.890 (0.879 to 0.946) | 0.909 (0.872 to 0.947) |
| sweep | 0.920 (0.851 to 0.990) | 0.908 (0.848 to 0.975) |
| pool | 0.833 (0.769 to 0.854) | 0.800 (0.752 to 0.850) |
| threads | 0.896 (0.855 to 0.899) | 0.856 (0.855 to 0.861) |

No median is below the old range, but `94384eb` was the slower one in ten pairs of twelve, so it has probably lost a point or two. These jobs are half as long as those of the next section, so their start weighs more.
The large costs are [starting threads at home](#programs-that-stay-at-home) and [frequent calls away](#starts-and-calls). [The journal](cost-of-fixes.md#from-6ea925e-to-94384eb) has every run.

## What the fixes since `dc0dbba` cost
`make bench BENCH="farm sweep pool threads --processes 192 --runs 1"`, three times for each commit in turn. Every result was right.

| efficiency: median (range) | `dc0dbba` | `8e8a01f` | `dc0dbba` again | `e1801ff` |
|---|---|---|---|---|
| farm | 0.991 (0.942 to 0.996) | 0.977 (0.909 to 0.977) | 0.941 (0.922 to 0.956) | 0.958 (0.954 to 0.983) |
| sweep | 0.964 (0.957 to 1.007) | 0.937 (0.904 to 0.951) | 0.955 (0.876 to 0.955) | 0.957 (0.934 to 1.063) |
| pool | 0.856 (0.784 to 0.915) | 0.881 (0.871 to 0.908) | 0.900 (0.880 to 0.910) | 0.881 (0.855 to 0.915) |
| threads | 0.897 (0.842 to 0.919) | 0.918 (0.912 to 1.012) | 0.951 (0.885 to 0.960) | 0.925 (0.922 to 0.961) |

Each commit took turns with the column to its left. No median of `e1801ff` is below that column's range, but three runs would hide a loss of a few points.
Sweep seemed to have lost three points at `8e8a01f`, and the pool six up to `fd4e770`. The later runs do not show those losses.
The workloads make few calls at home, where most of the costs are:

- **Measured, each with its own fix:** short commands at home take some 10% longer. Opening a file there takes 110 µs instead of 5 once a job has spread. A threaded process's small write there takes some 110 µs to a file and 170 µs to a pipe, instead of 0.4 (on a busy machine). Its closes and its other calls that change files stop too.
- **Not measured:** further stops of some 60 µs, as for a threaded process's opens, for `recvmsg`, and for some vectored reads and waits. One more round trip for a runner's first transfer to each node. Longer waits and more use of hosts' disks when memory is short.
- **The protocol has changed** in claims, grants, calls, packets, images and replays, and addresses are now proved over UDP. Nodes exchange no work with those that run `dc0dbba`, `6753109` or `a224000`.

Two costs can be large. At home, 50,000 lines from Java, node or a threaded Python [take 4 s or more](bugs/killed-but-writes.md#cost), against 0.2 to 0.5 s natively.
And on a gigabit link with [a round trip of 10 ms](cost-of-fixes.md#links-with-a-long-round-trip), large calls have lost a third to a half of their speed, though none at 2 ms. Both are from single runs.

[The journal](cost-of-fixes.md) has every run, and the other costs. The figures below are from before these fixes.

## Placement in the lab
Six four-core nodes, 1 Gbit/s, 1 ms, processes of 50 MB. Each workload had one seed and one native reference, and then three runs, each in a new lab
(`--runs 1`, with `--binary` repeated). The old policy (`f100a56`) ran the same job once. The worst run counts. Every result was right, and no process was lost.

**The machine's speed drifted**: the same work took up to 15% more CPU time in one run than in another. That explains figures above 1, and hides any smaller
difference between the policies. The [breakdown](../bench/README.md#where-the-core-seconds-went) is steadier, so the table also gives the share of core-seconds that was work.

| workload | commit | efficiency | target | work, % | largest loss, % | old policy: efficiency, work |
|---|---|---|---|---|---|---|
| farm, 500 × 2 s | `7cc46da` | 1.039; 1.178; 1.074 | 0.95: met | 95.0; 94.8; 95.0 | start, 1 | 1.073, 93.9 |
| sweep, 500 × 2 s | `7cc46da` | 0.926; 0.955; 0.896 | 0.95: **missed** | 87.9; 87.5; 88.6 | last wave, 9 to 10 | 0.904, 86.1 |
| pool, 500 × 2 s | `7cc46da` | 0.879; 0.927; 0.953 | 0.95: **missed** | 92.4; 91.9; 91.6 | last wave, 2 | 0.986, 90.5 |
| threads, 500 × 2 s | `7cc46da` | 0.875; 0.961; 1.016 | 0.95: **missed** | 92.9; 93.4; 94.6 | waiting for home, 2 | 0.957, 94.7 |
| equal, 30 × 20 s | `d4a7bc2` | 1.062; 1.132; 1.150 | 0.90: met, but against a slow native run | 81.4; 83.2; 83.4 | last wave, 9 to 11 | 0.972, 67.0 |
| appender, 500 × 2 s | `d4a7bc2` | 0.638; 0.668; 0.666 | 0.70: **missed** | 71.6; 71.0; 73.2 | waiting for home, 14 to 15 | 0.692, 71.9 |
| wide-pool, 3,000 × 1 s | `cc74215` | 0.890; 1.103 | 0.85: met in two runs; there was no time to finish a third | 88.1; 92.0 | waiting for home or last wave, 2 to 3 | not run |

| time over that at home without roam, just after `7402e68` | two runs | limit | moves | old policy |
|---|---|---|---|---|
| SQLite writers in WAL mode | 1.00; 1.05 | 1.10: met | 0; 0 | 5.47 |
| `mpirun -np 4` | 1.84; 1.74 | 1.10: **missed** | 2; 4 | 3.83 |
| joblib with a mapped array | 1.32; 1.65 | 1.10: **missed** | 4; 8 | 3.39 |

The last two were moved because their home still counted the load of the native run before them. That has been mended since. In one short run after it, `mpirun` made no move, and one of
joblib's four workers still left and came back. These figures have not been taken again.

| the herd, 300 + 20 nodes | commit | longest wait (limit 10 s) | moves (limit 24) | pushed back (limit 0) |
|---|---|---|---|---|
| as it is | `cc74215` | 2.4 s | 20 | 0 |
| gossip 10 s late | `cc74215` | 2.2 s | 20 | 0 |
| invitations 10 s late too (limit 20 s) | `c2f99b8` | 12.7 s | 20 | 0 |
| 2,000 calls home a CPU second, two runs | `c2f99b8` | 4.1 s; 3.4 s | 20; 20 | 0; 0 |

| 1,000 nodes of 0.008 cores | longest wait (limit 30 s) | moves, and the least |
|---|---|---|
| one idle node, 16 trials (`c2f99b8`) | 21.9 s | 16, 16 |
| one busy node | over 120 s at `c2f99b8`; 95.9 s and a median of 12.5 s after a later fix: **missed** | 504; 1,153; the least is 999 |
| the far half of a healed split, the same two versions | over 120 s in both: **missed** | 1,639; 1,125 |

A thousand nodes with a guest each overload this machine, whose load passed 200. On an eight-core machine, one busy node filled 400 in 16 s, and a split of 256 was healed in 7 s.
In the simulator, 10,000 nodes with 666 jobs have every core busy after a minute, and a latecomer gets its share within 30 s (`roam-sim campus`: an hour, and 31 GB).

## Placement on separate machines
Twenty virtual machines with eight cores and 32 GB. Their speeds differ by half, a round trip takes about 2 ms, a large process moves at about 40 MB/s, and the
network runs through tunnels that use the machines' own cores. **Each figure is one run**, with seed 1. Every result was checked against a native run there, and no process was lost.
[How to run them](../bench/README.md#on-separate-machines), and [what the figures mean](grants.md).

| one job alone: 640 processes of 19 to 23 s and 300 MB; `632b016` | turnaround | efficiency | target | largest losses, % of core-seconds |
|---|---|---|---|---|
| farm | 92 s | 0.936, and 0.918 on an earlier version | 0.90: met | start 5, last wave 3 |
| sweep | 155 s | 0.965 | 0.90: met | last wave 35, which one large machine has too |
| threads | 89 s | 0.924 | 0.90: met | last wave 4 |
| pool of 160 workers | 109 s | 0.699 | 0.90: **missed** | last wave 10, start 9 |
| wide pool: 640 workers, 1,920 tasks of 6 s | 145 s | 0.532 | 0.85: **missed** | start 17 |
| appender | 204 s | 0.451 | 0.70: **missed** | waiting for home 20, last wave 12 |

The night of six researchers has 130 to 175 processes each of sweep, pool, appender, farm, chatty and threads, with 217 to 383 MB. The targets are 0.90 for
the median, 0.80 for the slowest and 0.90 for goodput, or 0.85 for the median in the morning. **All of them are missed.**

| | commit | median | slowest | goodput | moves a process (limit 1.5) | evictions |
|---|---|---|---|---|---|---|
| 15 s, the first placement | `b2a965d` | 0.246 | 0.199 | 0.465 | 1.68 | 839 |
| 15 s | `79afbe6` | 0.558 | 0.289 | 0.660 | 1.33 | 0 |
| 15 s, four runs of earlier versions | | 0.546 to 0.591 | 0.278 to 0.319 | 0.670 to 0.711 | 1.14 to 1.28 | 0 |
| 15 s, placement at birth only | `af0377c` | 0.523 | 0.287 | 0.700 | 0.95 | 0 |
| 60 s, on twenty other machines | `af0377c` | 0.668 | 0.457 | 0.823 | 1.72 | 0 |
| 60 s there, at birth only | `af0377c` | 0.579 | 0.331 | 0.802 | 0.90 | 0 |
| 15 s, the morning | `632b016` | 0.555 | 0.366 | 0.742 | 1.46 | 77 |

In the morning, the last guest left its owner's machine after 110 s, where the target is 60. The simulator gives this night 0.74, so its figures are not quoted.
Not run: chatty alone, the night with 800 MB, and the night on 600 machines.

### On twenty other machines
These had Linux 7.3, a bare copy ran at 216 MB/s, and a round trip took 1.5 ms at rest and 3 to 6 ms during a night. **Each figure is one run**, with seed 1. The same work took 2 to 9% more CPU time
than natively from run to run, so differences below 0.05 mean nothing. Every result was right, no process was lost, and none was evicted. `7da6ae6` is before a day's changes to placement, `c2f99b8`
and `7402e68` (run just before it was rebased) are after them, and "between" is a version from within them. **All targets here are missed.** [The journal](grants.md#where-the-nights-cores-go) says where the cores go.

| the night of six | commit | median | slowest | goodput | moves a process | work, % | roam, kernel, tunnels | waiting for home | moves | idle beside work | start, last wave |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 15 s | `7da6ae6` | 0.654 | 0.365 | 0.759 | 1.20 | 62.9 | 10.4 | 5.2 | 0.9 | 0.8 | 19.7 |
| 15 s | between | 0.624 | 0.399 | 0.748 | 1.10 | 60.8 | 8.4 | 4.8 | 0.8 | 0.8 | 24.4 |
| 15 s | `7402e68` | 0.598 | 0.375 | 0.763 | 1.11 | 62.4 | 8.8 | 4.9 | 0.8 | 0.5 | 22.7 |
| 60 s | between | 0.682 | 0.449 | 0.845 | 1.23 | 50.5 | 4.9 | 2.8 | 0.2 | 0.4 | 41.1 |
| 120 s and 800 MB | `c2f99b8` | 0.653 | 0.398 | 0.807 | 1.24 | 51.6 | 5.3 | 4.4 | 0.2 | 0.6 | 37.9 |

The slowest job is always the appender. The last wave is mostly the sweep's few longest processes, which run on after all other jobs have ended.
**The changes did not improve the night.** Its pool scored 0.73, 0.63 and 0.54 in the three runs of 15 s, which may be a loss and not noise. In the first 150 s of the 120 s night, one machine was still busy with its native run.

| one job alone | `7da6ae6` | between | target | largest losses, % of core-seconds |
|---|---|---|---|---|
| pool of 160 workers | 0.662, with 1.61 moves a process | 0.737 and 0.732, with 1.06 and 1.02 | 0.90 | last wave 11, start 5 |
| wide pool | not run | 0.587 and 0.583 | 0.85 | start 7, waiting for home 7 |
| chatty | not run | 0.706 at `7402e68` | none | last wave 10, waiting for home 7 |
| appender | 0.417 | not run | 0.70 | waiting for home 19, last wave 10. All 640 processes run at once, and the keeper's thread is busy all the time |

## Whole jobs
**This section and those below it, where they depend on placement, were measured with the first one.**

**Efficiency** is a job's turnaround run natively on one machine with as many cores as the cluster, divided by its
turnaround under roam, from cold caches and with a new seed. The native job is run as it is and with one process for each core at a time, and the faster counts
(the figures below had only the first). A wrong result, a hang or a refusal scores 0; no run did.

| workload | what it is |
|---|---|
| sweep | a shell loop starts all copies of a program that exists only at home; run times are log-normal |
| farm | a parent builds a table and forks all its children; each reads all of it and rewrites a fifth |
| pool | Python's `multiprocessing.Pool` with numpy, a worker for each core; its size counts tasks |
| wide-pool | the same with a worker for every three tasks: 1,000 workers, and tasks of 1 s |
| threads | a launcher starts programs whose main thread waits while two others compute; their memory grows tenfold for the last fifth |
| appender | a launcher's programs make 1,000 appends to one log a CPU second, and add to a counter under `flock` as they start and end |
| equal | a farm of 30 processes of 20 s |
| chatty | 5,000 mixed calls a CPU second: clocks, IDs, reads, `stat` and appends |
| imports | a shell loop starts Python scripts that import numpy and scipy from a folder that only home has |
| ticker | a launcher's programs have a timer of 2 Hz whose handler sets a flag, and make 100 appends a CPU second |
| pipelines | `xargs -P`, one for each core, of `bash -c 'generate \| simulate \| gzip >out'`; run times are log-normal with sigma 1 |
| scripts | `make -j`; each rule is a few shell commands around a simulation that replaces a checkpoint four times |
| table | a launcher's programs each `fread` one input of 200 MB or more, and then compute |

Lab, 24 one-core nodes, 1 Gbit/s links, processes of 2 s. The worst of three runs counts against a target.

![Efficiency of whole jobs](figures/efficiency.svg)

| workload | size | baseline: median, worst (runs) | `a173c4d` or earlier | `d5536ee`, three runs | target |
|---|---|---|---|---|---|
| sweep | 500 × 50 MB | 1.129, 1.032 (3) | 1.055, 1.006 (3) | 1.021, 0.973 | 0.90: met |
| farm | 500 × 50 MB | 0.272 (1) | 1.003, 0.953 (3) | 0.992, 0.940 | 0.90: met; the goal of 0.97 is not |
| pool | 500 × 50 MB | 0.906 (1) | 0.876, 0.875 (3) | 0.949, 0.941 | 0.90: met; the goal is not |
| chatty | 500 × 50 MB | 0.298 (1, with 24) | 0.313 (1, with 24) | 0.855, 0.830 | 0.80: met |
| farm | 2,000 × 800 MB | not run | 0.402 (1, with 500) | 1.025, 0.996 (`0e8b4a5`) | 0.85: met; home sent 1.3 times the parent, where 4 are allowed |

The columns are from different days, and were not run alternately. So pool's gain is about the size of the noise, and sweep and farm show none.

**A figure above 1 does not mean that roam is faster than one machine.** It means that the native run was slow: it starts all 500 processes at once on
24 cores, where roam holds most of them back. The stricter figure is *busy*: the job's CPU time under roam, divided by cores × turnaround.

### Every run
The work is calibrated to 2 s anew for each invocation, so compare times within a row only.

| workload | commit | native s | roam s | efficiency | busy | home sent |
|---|---|---|---|---|---|---|
| sweep | baseline | 60.00; 59.79; 59.57 | 49.95; 52.94; 57.75 | 1.201; 1.129; 1.032 | | |
| | `d5536ee` | 65.70; 52.55; 58.19 | 51.00; 54.01; 56.99 | 1.288; 0.973; 1.021 | 0.89; 0.91; 0.90 | 20 to 71 MB |
| farm | baseline | 53.61 | 197.35 | 0.272 | | |
| | `d5536ee` | 50.73; 52.98; 51.63 | 54.00; 52.65; 52.05 | 0.940; 1.006; 0.992 | 0.94; 0.95; 0.95 | 97 to 107 MB |
| pool | baseline | 55.87 | 61.69 | 0.906 | | |
| | `d5536ee` | 59.94; 57.70; 56.34 | 62.05; 60.80; 59.85 | 0.966; 0.949; 0.941 | 0.90; 0.91; 0.89 | 544 to 598 MB |
| chatty | baseline, 24 processes | 2.57 | 8.62 | 0.298 | | |
| | `d5536ee` | 52.22; 51.96; 51.44 | 61.02; 60.80; 61.94 | 0.856; 0.855; 0.830 | 0.87; 0.86; 0.86 | 172 to 225 MB |
| farm, 500 × 800 MB | `b4a0907` | 57.78 | 143.71 | 0.402 | 0.37 | |
| farm, 2,000 × 800 MB | `0e8b4a5` | 220.93; 213.97; 215.52 | 214.45; 208.66; 216.34 | 1.030; 1.025; 0.996 | 0.93; 0.93; 0.93 | 966 to 1,072 MB |

The large farm's native run starts one process for each core at a time, and lacks the [huge pages](huge-pages.md) that roam gives the table.
Of chatty's calls that left a process, 96.2% were answered on its host.

## Beside GNU parallel and Slurm
Lab, 16 one-core nodes, 1 Gbit/s links, `d5536ee`: 400 tasks of 0.5 s, against `xargs -P16` on one machine in the same run. The peers have the program on every
node, and their connections open, before the clock starts. roam has neither. The baseline was not run.

![Short tasks](figures/peers.svg)

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| roam, a shell loop that starts all | 0.908 | 0.872 | 0.956 |
| roam, `xargs -P16` | 0.923 | 0.857 | 0.880 |
| GNU parallel over ssh | 0.795 | 0.724 | 0.731 |
| Slurm 22.05, `srun` steps in one allocation | 0.913 | 0.809 | 0.860 |

roam is ahead of GNU parallel in every run, and of Slurm by the median and the worst. In the first run Slurm was ahead of the shell loop, by 0.005.

## Fan-out
Lab, 1 Gbit/s links, `d5536ee`. An 800 MB parent's children were running on all 23 hosts 9.04, 9.06 and 9.04 s after it had filled its table. That is 1.29 times
a bare copy (7.02 s), where the target is 2. Home sent 1,134 to 1,295 MB for the whole job. The baseline, which was not run, sends each child whole.

## CPU-bound code
Lab, two nodes, one process of 5 s and 1 MB; native time over the time of the whole `roam run`, median of five pairs.

| | baseline | main (`03afd28`) | main's range | main, with no work to do | target |
|---|---|---|---|---|---|
| at home | 1.023 | 0.995 | 0.991 to 1.007 | 7 ms | 0.99: met |
| away | 0.975 | 0.977 | 0.967 to 0.994 | 35 ms | 0.99: **missed** |

The time away includes starting the job, connecting, the move and the exit. Those are the 35 ms, or 0.7 of the 2.3 points
lost. The rest is not explained. Timed from inside the process, the same kernel ran away at 0.996 of its native speed, but
those four short pairs ranged from 0.97 to 1.04, which settles nothing.

## A forwarded call
Lab, two nodes, unshaped links, `ff57b9b`, one run of `make bench BENCH=call`. Before [clerks](direct-writes.md) a write took 2.53 times a bare round trip.

| | median | slowest 1% | times a bare TCP round trip | natively |
|---|---|---|---|---|
| bare TCP | 85 µs | 147 µs | | |
| `write` | 203 µs | 304 µs | 2.39 (2.29 in an earlier run); target 2.5: met | 0.9 µs |
| `fcntl` | 209 µs | 317 µs | 2.46 | 0.2 µs |

## Mixed calls, eight callers to a host
`make bench BENCH=mixed` has each process make 2,500 to 20,000 of chatty's calls a second, under `--patch-libc`, and checks every answer. Lab on a quiet machine of 32 cores (AMD EPYC): an eight-core home, 250 hosts and 2,000 processes.

| three runs each, in turns | million calls a second | µs of home for an append | share of the peak when 40 million are tried | home's cores when idle |
|---|---|---|---|---|
| `6ea925e` | 0.99; 1.06; 1.03 | 175 to 193 | 0.99; 0.96; 0.87 | 0.38; 0.38; 0.43 |
| `f5ef7da` | 4.89; 4.98; 4.72 | 52 to 61 | 1.00; 0.91; 0.98 | 0.40; 0.37; 0.45 |
| the bare kernel, on loopback without TLS | 17.6 to 20.8 | 19 to 23 | | |

The target of 10 million is **missed**. The hosts used 21 of their 24 cores, and home 5 of its 8. At the same cost for each append, home would be full at about 7 million ([journal](passes.md)).

## A swamped home
Lab, 24 one-core hosts, a home with four cores, 1 Gbit/s links: `make bench BENCH=appends`. The processes do nothing but append 64 bytes,
all of them stay away, and every record is checked. `b2a965d` and `8bc787c` took turns, three runs each, and the worst counts. None of this was run on the baseline.
During the third run of `8bc787c` the virtual machine's cores waited 66 s in all for the physical ones, against at most 16 s in the others. The first two runs miss the same targets.

| 2,000 processes | commit | a second | times `bare_appends` | target |
|---|---|---|---|---|
| `bare_appends`: a TCP connection and a process for each | `b2a965d` | 160,000; 161,000; 151,000 | | |
| | `8bc787c` | 159,000; 146,000; 123,000 | | |
| a file each | `b2a965d` | 414,000; 515,000; 357,000 | 2.59; 3.21; 2.37 | 4: **missed** |
| | `8bc787c` | 392,000; 392,000; 330,000 | 2.47; 2.69; 2.69 | 4: **missed** |
| one shared log | `b2a965d` | 548,000; 504,000; 413,000 | 3.44; 3.14; 2.74 | 4: **missed** |
| | `8bc787c` | 495,000; 443,000; 294,000 | 3.12; 3.04; 2.40 | 4: **missed** |
| `fcntl`, which takes the deputy | `b2a965d` | 37,000; 50,000; 36,000 | 0.23; 0.31; 0.24 | 1.0: **missed** |
| | `8bc787c` | 151,000; 138,000; 102,000 | 0.95; 0.95; 0.83 | 1.0: **missed** |

Calls that take the deputy are nearly four times as fast as they were, by the medians. **Appends by 2,000 processes are no faster.** Those by fewer processes are,
and with a file each the rate now peaks at 1,000. These runs were not profiled; [the journal](direct-writes.md) has an earlier profile.

| a file each: thousands a second | 24 processes | 100 | 500 | 1,000 | 2,000 |
|---|---|---|---|---|---|
| `b2a965d` | 27; 26; 29 | 85; 69; 83 | 319; 284; 308 | 378; 369; 318 | 414; 515; 357 |
| `8bc787c` | 56; 51; 39 | 150; 141; 100 | 396; 398; 350 | 470; 440; 376 | 392; 392; 330 |

| | `b2a965d` | `8bc787c` | target |
|---|---|---|---|
| the rate at 2,000, as a part of the best at any count: the worst kind of call | 0.94; 1.00; 0.95 | 0.83; 0.89; 0.88 | 0.80: met |
| processes lost | none | none | met |
| `ls /` at home meanwhile, over its usual time: median of the worst round | 1.40; 1.19; 1.21 | 1.39; 1.08; 1.49 | 2: met |
| roam's memory at home for each deputy, with the keeper and daemon and without page tables | 0.040 MB | 0.049 MB | 1 MB: met |

**The plot and the rest of this section are from `ff57b9b`** (`make bench BENCH="appends fairness budget held"`), and have not been taken again. The plot's line is 4 times
the 125,000 a second of another program of the same design as `bare_appends`. A held newborn took 0.04 MB.

![Writes a second against processes](figures/appends.svg)

**Two jobs**, of 1,000 and 250 processes, got 37,500 and 33,100 deputies' calls a second, but 162,000 and 72,000 appends: the larger has larger batches. `ls` took 1.66 and 1.30 times as long (one run).

**Left to itself**, a job of 1,000 such callers stopped spreading with 24 away, and `roam why` named the exemption. `ls` then took 2.04 times as long, beside the job's own workers (one run).

## Jobs that cannot gain
Lab, `make bench BENCH=no-gain`: time under roam over native time, three pairs of runs each, taken together with [those above](#a-swamped-home). The worst counts. [Why](saturated-home.md#jobs-that-cannot-gain).

| | natively | home's cores | `b2a965d` | `8bc787c` | target |
|---|---|---|---|---|---|
| 10,000 runs of `true` from bash | 8.2 to 9.7 s | 1 | 1.29; 1.27; 1.33 | 1.40; 1.35; 1.27 | 1.25: **missed** |
| | | 4 | 1.62; 1.52; 1.56 | 1.61; 1.60; 1.53 | 1.30: **missed** |
| `dd`, 4 kB at a time to a file | 1.1 to 1.2 s | 1 | 1.14; 1.04; 1.03 | 1.05; 1.07; 1.13 | 1.05: **missed** |
| | | 4 | 1.02; 1.02; 1.19 | 0.98; 1.01; 1.03 | 1.05: met by `8bc787c` |
| `dd`, 64 bytes at a time to a file | 2.6 to 2.8 s | 1 | 1.14; 1.12; 1.08 | 1.15; 1.16; 1.18 | 1.05: **missed** |
| | | 4 | 1.12; 1.10; 1.12 | 1.09; 1.12; 1.15 | 1.05: **missed** |
| `dd`, 4 kB at a time to `/dev/null` | 2.4 to 2.9 s | 1 | 1.21; 1.18; 1.24 | 1.20; 1.41; 1.23 | 1.05: **missed** |
| | | 4 | 1.17; 1.18; 1.03 | 1.17; 1.22; 1.34 | 1.05: **missed** |

No row has clearly improved. On one core, `true` and the 64-byte writes may have become slower: their medians rose by 0.06 and 0.04.

**A wait with a relative timeout, and an `epoll_wait` with none, stops in the keeper**, even at home. This is one `epoll_wait` that returns at once, as the mean of 10,000 in the lab, on a busy
machine with Linux 7.3. [Why](ignored-signals.md).

| timeout | natively | at home, one thread | at home, several |
|---|---|---|---|
| zero | 0.2 µs | 0.3 µs | 0.3 µs |
| none | 0.2 µs | 58 µs | 135 µs |
| some | 0.2 µs | 70 µs | 132 µs |

**A threaded process's writes stop there too**, as do its closes and its other calls that change files, and those of its children. At 110 to 170 µs each, a program that does little else is some 20 to 50 times slower at home. [Figures, and why](bugs/killed-but-writes.md#cost).

## Answers on the host
Lab, two one-core nodes, 1 Gbit/s links, `make bench BENCH=answers`, median of three. "Before" is `8dd8f0b`, the last commit that
[lent](../docs/file-cache.md) nothing; "after" is `3d3ebaa`. Microseconds for each call:

| call | natively | away, before | away, after |
|---|---|---|---|
| `clock_gettime` | 0.03 | 0.39 | 0.38 |
| `getppid` | 0.19 | 204 | 24 |
| `lseek` | 0.21 | 200 | 23 |
| `read` of 256 bytes | 0.61 | 231 | 28 |
| `stat` | 1.18 | 244 | 34 |
| `getrusage` | 0.75 | 84 | 76 |
| a sleep of 100 µs | 184 | 471 | 180 |

A clock reading away takes 2.03 times a native `getppid`, **just over** the target of 2. Four more runs of the same code gave 2.00, 2.01, 2.03
and 2.75. Nearly all of it is one real call for the host's clock, which the stub needs because `rdtsc` is trapped.

| program | natively | away, before | away, after | calls forwarded | home sent |
|---|---|---|---|---|---|
| Python importing numpy, 5 times | 0.48 s | 4.24 s | 2.52 s | 13,039 → 4,729 | 38 → 18 MB |
| `sed` on 32 MB, 3 times | 0.09 s | 6.86 s | 1.20 s | 25,551 → 571 | 107 → 35 MB |

![Calls that go home](figures/lending.svg)

| chatty, 2 s and 50 MB, one run each | commit | native s | roam s | efficiency | busy | calls forwarded | answered by runners |
|---|---|---|---|---|---|---|---|
| 500 processes, 24 one-core nodes | `705a240` | 57.88 | 60.38 | 0.959 | 0.81 | 99,008 | 2,500,163 |
| 120 processes, 6 four-core nodes | `3d3ebaa` | 12.32 | 24.58 | **0.501** | 0.48 | 17,837 | 450,484 |

So 96% of the calls that reach a runner end there, and 98% of all, counting clocks and `getpid`; the rest are the appends. On four-core
hosts the guests were all woken on the runner's core. That has since been [changed](file-cache.md), and one run on `0e8b4a5` scored **0.685**, with cores 73% busy and 84% of
its CPU time away. The rest of that loss is not explained.

## Starts and calls
Lab, six four-core nodes, 1 Gbit/s, 1 ms, processes of 50 MB: `make bench BENCH="mpi scipy chatty appender"`. **Each row is one run**, not the worst of three, on a
machine that ran nothing else. Every result was right. In the runs marked * its speed varied, and the native job took 1.1 to 1.8 times what
its calibration promised. That flatters their efficiency, so the share of core-seconds that was work stands beside it.

| workload | efficiency | target | work, % | largest losses, % |
|---|---|---|---|---|
| Open MPI, 200 × 4 s * | 0.960 | 0.90: met, against a slow native run | 77.0 | kernel 6, roam 5, waiting for home 4 |
| Python with numpy and scipy, 200 × 4 s * | 0.861 | 0.90: **missed** | 79.6 | roam 5, last wave 5, start 5 |
| chatty, 300 × 2 s * | 0.918 | | 82.8 | waiting for home 9, roam 4 |
| chatty, 500 × 2 s, with more callers for each core | 0.845 | 0.90: **missed** | 87.6 | waiting for home 6, roam 3 |
| appender, 300 × 2 s * | 0.549 | | 59.5 | waiting for home 24, roam 9 |
| appender, 500 × 2 s, with more callers for each core | 0.702 | 0.85: **missed** | 77.7 | roam 10, waiting for home 9 |

Before [heavy starts were made at home](heavy-starts.md), 24 runs on three two-core nodes of a busy machine scored 0.70 (Open MPI) and 0.56 (Python).
An append costs the runner 55 µs and home about as much. [The profile](in-process.md#what-a-forwarded-call-costs) is flat.

Calls that are [answered inside the process](in-process.md) under `--patch-libc`, in microseconds (`make bench BENCH=answers`, median of three):

| | `getppid` | `lseek` | `read` | `stat` | `getrusage` | `clock_gettime` |
|---|---|---|---|---|---|---|
| natively | 0.19 | 0.18 | 0.61 | 1.17 | 0.76 | 0.03 |
| away | 0.61 | 0.61 | 1.36 | 0.64 | 1.10 | 0.38 |

A program that calls `getrusage` 20,000 times a second takes 1.01 times its native time at home (`make bench BENCH=cpu-time`; `94384eb`, median of three, worst 1.02). Away it takes
4.12 times (worst 4.15), which **misses** the target of 1.10. With `--patch-libc` it takes 1.04 (worst 1.05). A clock reading
still **misses** its target, at 2.03 times `getppid`. With `--on`, a start is made away as before: Python with numpy takes 0.5 s, against 0.09.

## A move
**The latest figures** for 800 MB that is rewritten at 10 MB/s, over 1 Gbit/s, are six moves by hand between two-core nodes of a busy machine. The longest stops
were 32 and 29 ms from home, 20 and 38 between hosts, and 26 and 26 going home. Two **miss** the target of 30 ms. Up to 13 ms of a stop is the kernel's walk for
`smaps`, which alone has a mapping's flags. It used to be made twice. The rest of this section is older.

`make bench BENCH=move`. Lab, three one-core nodes, incompressible memory, cold caches. Milliseconds in all, as the median
and the worst of three runs. "Again" is the same move once the job has its links and sandboxes, as all but its first process do.

| unshaped link | bare copy | home to host | host to host | host to home | before (`b4a0907`) |
|---|---|---|---|---|---|
| 1 MB | 1.3 | 32.0, 36.9 | 31.5, 35.6 | 9.7, 10.0 | 34.7; 32.7; 9.4 |
| 1 MB, again | 1.3 | 5.7, 6.3 | 5.9, 6.1 | 4.6, 5.3 | |
| 800 MB | 615 | 1,197, 2,321 | 1,439, 3,314 | 946, 964 | 1,466; 1,552; 1,568 |

The targets of 10 ms and 1 s are met coming home, and by a small move that is not the job's first to that host. They are
**missed** by a first move (25 times a bare copy, against 4.5 for a later one) and by 800 MB going to a host (1.9 and 2.3 times).
[The journal](pre-copy.md) has the profiles.

800 MB that the program rewrites at 10 MB/s, over 1 Gbit/s. These three runs were made by hand **on a very busy machine**
(a load of 1,300 to 1,600). A bare copy took 7,057 ms. The stop is the longest that the program itself measured.

| | in all, ms | median over bare | longest stop, ms | stop before (`b4a0907`) |
|---|---|---|---|---|
| home to host | 8,215; 22,795; 8,064 | 1.16 | 67; 90; 77 | 7,174 |
| host to host | 7,910; 8,378; 15,364 | 1.19 | 71; 51; 50 | 7,081 |
| host to home | 7,939; 8,031; 8,061 | 1.14 | 96; 91; 59 | 7,061 |

![The longest stop in a move](figures/moves.svg)

Every stop is within 100 ms, and seven of the nine moves within 1.25 times a bare copy. The other two **miss** that. They sent no
more than the rest, so the time went before the copy began, probably in making the sandbox.

A program that rewrites 200 MB as fast as it can takes 2.1 to 2.7 s to leave a host at 1 Gbit/s, and stops for 62 to 314 ms at most.
From home it takes 4.2 to 4.9 s, with stops of 147 to 183 ms (busy machine).

## Recovery
What [`--recover`](../docs/recovery.md) costs when nothing fails. Lab, six four-core nodes, 1 Gbit/s, 1 ms: `make bench BENCH="pool chatty --processes 96 --recover"`. Every result was right.
The target is a cost of at most 3 points of efficiency, and **the worst runs miss it** ([journal](cost-of-recovery.md)).

| workload | commit | efficiency without | with `--recover` | cost, points | roam's share of core-seconds, %: without, with |
|---|---|---|---|---|---|
| pool | `6ea925e` | 0.790; 0.816; 0.800 | 0.458; 0.552; 0.567 | 33.2; 26.4; 23.3 | 2, 5 |
| pool | `ebb8c31e` | 0.827; 0.819; 0.818 | 0.758; 0.508; 0.802 | 6.9; **31.1**; 1.6 | 2, 2 |
| chatty | `6ea925e` | 0.712; 0.829; 0.838 | 0.423; 0.583; 0.533 | 28.9; 24.6; 30.5 | 4, 10 |
| chatty | `ebb8c31e` | 0.622; 0.673; 0.621 | 0.610; 0.618; 0.623 | 1.2; **5.5**; −0.2 | 8, 9 |

**Threads that race:** with `make bench BENCH="racing --delay none"`, Go, Java, node and a threaded Python were each recovered in 7 crashes of 7.

**The other workloads** were last measured with 120 processes of 2 s and 50 MB, `8bc787c`:
`make bench BENCH="farm sweep pool threads chatty appender --processes 120 --runs 1 --recover"`, repeated. Each run has a new seed, and runs the same job natively,
then without the option, then with it. Every result was right. The target then was 2 points.

| workload | efficiency without | with `--recover` | cost, points | target | roam's share of core-seconds, %: without, with |
|---|---|---|---|---|---|
| farm | 0.928; 0.915; 0.963 | 0.954; 0.869; 0.832 | −2.6; 4.6; 13.1 | **missed** | 1, 1 |
| sweep | 0.864; 0.956; 0.900 * | 0.845; 0.944; 0.783 * | 1.9; 1.2; 11.7 * | **missed** | 1, 1 |
| threads | 0.879; 0.845 | 0.885; 0.822 | −0.6; 2.3 | **missed** | 1, 1 |
| appender | 0.572; 0.513 | 0.574; 0.514 | −0.2; −0.1 | met in two runs | 8, 8 |

The last two workloads have two runs, not three. The runs marked * were made while the virtual machine's cores often waited for the physical ones.
A job takes only 12 to 23 s, so 2 points are about a third of a second, and one workload's efficiency without the option varied by 3 to 9 points from run to run.
**These runs therefore cannot settle the cost for farm, sweep, threads or appender.**

With `--crashes 1`, one of the five hosts crashes when half of the native time has passed. Each row is one run of the third job above, and gave the native results.

| workload | turnaround with `--recover` | and with the crash | efficiency with the crash | recovered | lost |
|---|---|---|---|---|---|
| farm | 14.1 s | 17.2 s | 0.682 | 5 | 0 |
| sweep * | 17.0 s | 16.8 s | 0.795 | 5 | 0 |
| pool * | 22.1 s | 23.1 s | 0.517 | 4 | 0 |

One more run, of `6c955eb`, was made **on a shared machine, so only its results count and not its times**. It had four two-core nodes and 48 processes of 2 s, and one of the three hosts
crashed at half time. Farm, sweep, pool, chatty, appender and threads all gave their native results, and all 18 processes that the crashes struck were recovered.

**Real programs**, in a lab of four one-core nodes, each time with the crash of a host that had one of its processes: LAMMPS (twice), `make -j4` and R's `mclapply` gave their native results. Four processes were recovered, and none lost.

**On twenty separate machines**, the night of six with 15 s processes ran with the flag, and one machine lost power after a minute (`6bc18a4`, one run). Every job was right, and no process was lost.
The median was 0.461, which **misses** the target of 0.85; the slowest job scored 0.245, and goodput was 0.682. The ideal still counts the dead machine's cores. The night was not run without the flag on
these machines; on others it scores 0.60 to 0.65. The recoveries and the CPU time redone were not counted.

A first attempt at that night recovered nothing, and its pool waited for ever for its lost workers. Logs then spared a tenth of home's disk, and those machines had less than that free.

## A thousand nodes
`make bench BENCH="rest split herd herd-late herd-all-late needle-busy needle-idle"`; `--nodes` sets the size. The daemons are real, the processes are
endless loops of under 1 MB, and all nodes' programs together get a quarter of the machine. Where work runs is read from each node's `/proc`, once it has
used 10 ms there. **Unlike the others, these figures are single runs on a machine that was overloaded**, at the load given, so the times are upper bounds.

| idle daemon: median, and worst | resident MB (limit 20) | % of a core (0.5) | kB/s in and out (10) | `roam lab up` (60 s) |
|---|---|---|---|---|
| 10 nodes | 11.2, 11.4 | 0.15, 0.17 | 3.1, 3.4 | 5 s, at a load of 2,000 |
| 100 | 11.3, 11.7 | 0.18, 0.22 | 3.6, 4.4 | 16 s, at 2,000 |
| 300 | 10.2, 10.7 | 0.23, 0.28 | 5.4, 6.8 | 23 s, at 300 |
| 1,000 | 11.0, 11.9 | 0.26, 0.33 | 3.8, 5.0 | **over 120 s**, at 400 |

![](figures/idle-daemon.svg)

The thousand were measured by hand after 56 minutes, when three that were asked each listed all as up; the others after 15 s. The time to start is mostly the lab's, which booted
10 to 20 nodes a second. Two of its causes have been [removed](membership.md) since, and it was not timed again.

| case | nodes | load | until an idle node had work: median, longest | limit | moves, and the least possible |
|---|---|---|---|---|---|
| the herd | 60 + 4 | 300 | 3.3 s, 3.6 s | 10 s | 4, 4; none pushed back |
| the herd | 300 + 20 | 1,700 | 28 s, **50 s** | 10 s | **75**, 20; **57 pushed back** |
| the herd | 300 + 20 | 2,000 | 18.5 s, **29.4 s** | 10 s | not counted |
| the herd, gossip 10 s late | 300 + 20 | 1,600 | 20 s, **42 s** | 10 s | not counted |
| the herd, invitations late too | 300 + 20 | 3,000 | 35 s, **over 120 s** | 20 s | not counted |
| one busy node | 100 | 300 | 4.8 s, 17.0 s | 30 s | |
| the other half, from the healing of a split | 100 + 100 | 300 | 14.3 s, 19.4 s | 30 s | 284 for both halves, 199; before a guest that looked half idle was fixed |
| one idle node, which falls idle first (8 trials) | 64 | 400 | 4.9 s, 9.0 s | 30 s | 18, 16, with the next row |
| the same, falling idle last | 64 | 400 | 3.3 s, 3.8 s | 30 s | |

**The herd misses its target at full size.** In the run that was looked into, hosts took over 20 s to get a sandbox ready, on a machine that had just taken down
another large lab. Their reservations went unused meanwhile, so they granted more, and each grant started another runner. It has not been run on a quiet machine.
The split and the needles have **not been run with 1,000 nodes**.

## The night
Many researchers at once, with a mix of farm, sweep, pool and chatty. Two in five jobs start together, and the rest over five process lengths. A job's efficiency is
against a fluid with max-min fair shares. **Goodput** is the native CPU time of correct work, over the core seconds for which there was an unfinished process.
The targets are 0.90 for the median job, 0.80 for the slowest and 0.90 for goodput; in the morning, when owners take back a fifth of the nodes, 0.85 for the median.
**Only the simulator meets any of them.** [The journal](night.md) compares the policies.

```sh
cargo run --release -p roam-sim night           # at b2a965d; half an hour for each seed
make bench BENCH="night night-at-birth morning --nodes 60 --share 0.04 --delay none --night-seed 1"
```

![The full-size night, simulated](figures/night.svg)

| simulated: 600 desktops, 40 jobs, 30,000 processes of ten minutes and 50 to 800 MB; seeds 1, 2 | median | slowest | goodput |
|---|---|---|---|
| the night | 0.955, 0.927 | 0.737, 0.647: **missed** | 0.987, 0.988 |
| fair shares, without loans and turns | 0.828, 0.791 | 0.667, 0.631 | 0.990, 0.989 |
| placement at birth only | 0.650, 0.565 | 0.249, 0.192 | 0.971, 0.938 |
| the morning | 0.959, 0.941 | 0.804, 0.639 | 0.989, 0.988 |

In the morning the cluster is full, and the last guest leaves its owner after ten minutes.

The lab's night has a tenth of the nodes and jobs, one slot of 0.04 cores for each node, processes of 15 s there (a fortieth), and a hundredth of the memory: 366 processes in all.
These are single runs, side by side **on a machine at a load of 900 to 2,000**. Every result was right, and no process was lost.

| 60 nodes, seed 1: median, slowest, goodput | lab | simulated |
|---|---|---|
| the night | 0.61, 0.24, 0.52: **missed** | 0.91, 0.79, 0.98 |
| placement at birth only | 0.37, 0.19, 0.48 | 0.61, 0.39, 0.96 |
| the morning | 0.64, 0.27, 0.57: **missed**; guests gone within 26 s | 0.91, 0.79, 0.98 |

**The lab does not confirm the simulator.** They agree on what preemption buys, 0.24 and 0.30, and not on the level. In the simulator calls and starts are free, and chatty and pool behave like any other
program. In the lab chatty's 159 processes moved 1,709 times, and pool was the slowest job by far. How much is due to the busy machine is not known. **There is no figure for 600 lab nodes**: the one attempt was cut off after five minutes.

With 5% of the nodes failing under the [checker](../docs/promises.md) (busy machine, 60 nodes, three faults), no promise was broken. One job of four was hit, and lost 3 processes and 1.6 of 148 CPU seconds.
99% of the waits beside an idle node were within 5 s.

**On 300 nodes of 0.02 cores, two promises were broken** (`roam-check run night --nodes 300 --homes 20 --cpus 0.02 --seconds 70`, 15 faults, at a load of 270 to 1,500). Ten losses were seen late, after up to 21 s
in the cases printed, and 162 times a node was idle for over 30 s beside waiting work, for 86 s at worst. The processes got only 82 CPU seconds, a fifth of what the nodes should have had. A starved machine may be the cause;
that has not been shown, and the run has not been repeated. Eleven jobs of 20 lost 16 processes and 1 CPU second.

## Separate machines
Virtual machines with Linux 6.18 and packets of 1,500 bytes, **a round trip of 1.5 to 1.7 ms and 53 to 57 MB/s** (measured on the one-core ones). Their speeds differ twofold, and the network runs through tunnels
that use their own cores, which roam sometimes takes for an owner. Each figure is one run, whose every result was checked against a native run on those machines.

| job | machines | turnaround | efficiency | target |
|---|---|---|---|---|
| sweep, 2,000 × 13.6 s × 800 MB | 100 with one slot; home has a second core | 351 s | 0.959 | 0.90: met |
| farm, 2,000 × 41.7 s × 800 MB | 99 with one core, and a home with 8 | 848 s | 0.934 | 0.90: met |
| a night of 8 jobs: 1,491 processes of 9 to 30 s, up to 100 MB | 120 with two cores | 71 to 170 s | median 0.39, slowest 0.23, goodput 0.69 | **missed** |

For one job the ideal is its native CPU time, one process for each core at a time; against a perfect division of the work, sweep has 0.777 and farm 0.919. Farm's processes took 11% less CPU time under roam than natively,
and kept only 0.82 of the cores busy. Its table took 70 s to reach the hosts, so shorter farms miss the target. Two earlier farms from a home with 2 cores and 8 GB failed, as [the journal](night.md) tells.
In the night, farms scored 0.40 and 0.53, sweeps 0.60 and 0.71, and chatty and pool 0.23 to 0.38. Hosts took up to ten guests for two cores, and stopped them again. No night was run on 600 machines.

**The home overload**: 2,000 chatty processes from a home with 8 cores, each paced at 5,000 calls a second, on the 120 two-core hosts. They reached **2.0 to 2.2 million calls a second, which misses the target of 5 million**,
and 1.6 million over the whole run, in whose first minutes other work still had many of the hosts. The hosts answered 96.4% of the calls that left a process (clocks do not), and nothing was lost.
Home used 3 cores, one of them all for the keeper's main thread, which is the limit. It received 16 MB/s and sent 13, counting tunnelled bytes twice, and `ls -l` there took 24 ms at worst.

## Not measured
Calls, moves, the peers and the fan-out on the baseline.
