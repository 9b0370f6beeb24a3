# Benchmarks that show the gaps

## The problem
The benchmark's jobs scored 0.9 or more, while five ordinary kinds of job fell apart on 528 real cores: Python scripts that import scipy, programs with a timer, pipelines,
wrapper scripts under `make -j`, and programs that read a large input. None was among the workloads. Nor did a run say what a process costs its home, which is what limits a large job.
And the lab's night ran only on fractions of a core without a delay, and only with the binary of its own commit.

## Decisions
- **Inputs are made before the clock starts**, in the job's folder: the copy of numpy and scipy, and the table. Caches on hosts are still cold.
- **`imports` replaces `scipy`**, which used the system's packages. The script is the same.
- **A pipeline and a rule of `make` each end by appending a checksum** of their output or checkpoint, so the one comparison with the native run covers those files too.
- **The ticker cannot report its ticks**, which differ from run to run. It fails if there were more than were due, and does not end until it has had one, if one was due.
- **Home's CPU time is the keeper's**, with its tracing thread apart. Home's whole cgroup would be mostly the job's own workers. Deputies' time is left out, since nothing outside roam tells it from work.
- **The night's native run has one process for each core at a time, over all jobs**, as on separate machines. Job by job, most cores would wait for each job's longest process.
- **The shell's stopwatch is checked against the monotonic clock.** In a first trial it gave 85 s for a run that the samples put at 29 s. The wall clock had most likely been set meanwhile.

## The runs of 6ea925e
**Five of six runs on an idle machine with 32 cores were lost**, by a mistake in the command and not by roam, as far as can be told. Each had a limit that was a guess, and too short:
300 s for the five workloads with 96 processes each (three runs), and 330 s for a night (seeds 1 and 3). Only the end of their output was kept, and that was a backtrace.
The machine was busy throughout, with 13 cores and 21 on average. So these workloads were [recorded on 24 cores later](#on-24-cores), and there is one night instead of three. That night took 323 s with its native run.

| night 2: twelve two-core nodes, 1 Gbit/s, 1 ms | |
|---|---|
| median, slowest, goodput | 0.799, 0.511, 0.896 |
| core-seconds | work 80.7%, last wave 9.3%, roam 4.6%, waiting for home 1.6%, idle beside waiting work 1.5%, moves 1.1%, kernel 1.0% |
| 90% of the cores worked after | 24.5 s, when the fourth job had begun |
| as recorded | see below |

```text
night 2 12 2 0.896
ticker 0.0 74.2 153 31 17x26.38
table 0.0 106.8 200 58 29x12.97
scripts 2.1 47.1 122 25 20x15.79
pipelines 23.0 163.5 184 24 3.15 103.48 65.59 12.17 11.30 35.22 45.48 6.06 6.76 31.91 21.39 20.70 8.01 9.07 9.16 46.55 111.49 8.81
imports 43.8 153.5 91 58 49x23.07
wide-pool 64.6 142.1 29 4 17x20.16
```

The table is the worst gap: its input crosses home's link for every process, and each process moves twice.

The rest ran on five cores of a machine whose other cores were busy, so **their counts hold and their times are rough**. Two two-core nodes, 1 Gbit/s, 1 ms, processes of 1 s.

| first trial, 10 processes | efficiency | keeper, ms | tracing, ms | trips | MB out |
|---|---|---|---|---|---|
| ticker | 0.886 | 25 | 14 | 63 | 0.34 |
| pipelines | 0.999 | 21 | 18 | 15 | 0.34 |
| scripts | 0.828 | 31 | 24 | 22 | 0.34 |
| table | none: the clock was set | 1,228 | 250 | 8 | 63 |
| imports | 0.441 | 228 | 80 | 5 | 22 |
| sweep | 0.832 | 29 | 17 | 9 | 5.6 |

A night of those five kinds on five one-core nodes, with 34 processes of 2 s, scored 0.561, 0.521 and 0.709.

| 12 processes, three runs | seed | native, s | roam, s | efficiency | 90% worked after | moves | keeper, ms | tracing, ms | trips | MB out, in |
|---|---|---|---|---|---|---|---|---|---|---|
| ticker | 709324173 | 3.75 | 4.32 | 0.867 | 1.4 | 7 | 51.7 | 15.0 | 62 | 0.29, 4.41 |
| ticker | 1322566598 | 3.45 | 4.16 | 0.831 | 1.4 | 7 | 41.7 | 14.0 | 63 | 0.29, 4.41 |
| ticker | 476306687 | 3.26 | 4.39 | 0.744 | 1.8 | 6 | 35.0 | 17.1 | 55 | 4.68, 0.02 |
| pipelines | 1882524907 | 4.7 | 5.99 | 0.785 | 1.4 | 4 | 29.2 | 23.8 | 12 | 0.28, 0.01 |
| pipelines | 874832632 | 3.27 | 5.09 | 0.642 | 3.0 | 5 | 49.2 | 34.5 | 11 | 4.67, 0.01 |
| pipelines | 1473669517 | 6.3 | 6.96 | 0.906 | 1.0 | 6 | 32.5 | 26.2 | 17 | 0.29, 0.01 |
| scripts | 924080140 | 3.72 | 4.49 | 0.828 | 0.8 | 6 | 55.0 | 45.6 | 22 | 0.28, 0.53 |
| scripts | 779946147 | 3.44 | 4.10 | 0.838 | 0.8 | 6 | 36.7 | 29.5 | 22 | 0.28, 0.53 |
| scripts | 489307687 | 3.31 | 4.02 | 0.824 | 0.6 | 6 | 35.0 | 25.1 | 18 | 6.60, 0.47 |
| imports | 743992077 | 8.23 | 17.00 | 0.484 | 13.6 | 9 | 230.8 | 93.0 | 6 | 30.12, 0.06 |
| imports | 676561003 | 8.24 | 14.41 | 0.572 | 7.2 | 7 | 200.8 | 95.5 | 5 | 30.24, 0.06 |
| imports | 823685556 | 8.19 | 15.19 | 0.539 | 6.4 | 7 | 195.8 | 77.1 | 5 | 34.57, 0.05 |
| table | 887406434 | 3.75 | 19.90 | 0.189 | never | 5 | 490.8 | 254.4 | 11 | 87.94, 0.10 |
| table | 706419317 | 3.77 | 15.53 | 0.243 | never | 5 | 319.2 | 141.0 | 11 | 87.94, 0.10 |
| table | 1881111593 | 3.63 | 16.35 | 0.222 | never | 5 | 328.3 | 148.2 | 11 | 87.94, 0.10 |

The commands for separate machines share this code, but have not been run since it changed.

## On 24 cores
On a quiet virtual machine with 32 cores (AMD EPYC, Linux 6.18): six four-core nodes, 1 Gbit/s, 1 ms. `make bench BENCH="ticker pipelines scripts imports table --processes 96 --runs 1 --binary OLD --binary NEW"`, three times,
with the benchmark of `07edf75`. That is 96 processes, where the default is 500, or 200 for imports and table. They take 2 s (imports 4 s) and 50 MB (table 200 MB).
In each round both binaries had the same seed and the same native run, and `07edf75` went first in the second. Every job that ended had the native results, with 77 to 86% of its CPU time spent away. No process was evicted or lost.

| workload | seed | native, s | commit | roam, s | efficiency | 90% worked after | moves | keeper, ms | tracing, ms | trips | MB out, in |
|---|---|---|---|---|---|---|---|---|---|---|---|
| ticker | 585128427 | 10.20 | `6ea925e` | 12.22 | 0.835 | 6.0 | 79 | 40.4 | 11.3 | 190 | 0.10, 0.04 |
| | | | `07edf75` | 12.07 | 0.846 | 3.4 | 79 | 39.9 | 11.5 | 188 | 0.65, 0.04 |
| ticker | 803245456 | 10.04 | `6ea925e` | 12.39 | 0.811 | 3.4 | 79 | 40.8 | 11.2 | 190 | 0.50, 0.04 |
| | | | `07edf75` | 11.74 | 0.856 | 6.0 | 78 | 39.7 | 11.4 | 188 | 0.63, 0.04 |
| ticker | 1564288393 | 9.77 | `6ea925e` | 11.38 | 0.858 | 3.8 | 79 | 37.8 | 10.3 | 187 | 0.65, 0.04 |
| | | | `07edf75` | 11.69 | 0.836 | 3.0 | 79 | 41.2 | 11.8 | 190 | 0.10, 0.04 |
| pipelines | 955583261 | 17.23 | `6ea925e` | 18.96 | 0.909 | 2.2 | 78 | 29.6 | 20.2 | 40 | 0.14, 0.03 |
| | | | `07edf75` | 19.99 | 0.862 | 0.8 | 83 | 32.2 | 23.4 | 35 | 0.10, 0.03 |
| pipelines | 836990730 | 27.25 | `6ea925e` | 30.27 | 0.900 | 1.2 | 84 | 33.6 | 23.0 | 40 | 0.14, 0.04 |
| | | | `07edf75` | 29.68 | 0.918 | 1.0 | 79 | 32.9 | 23.8 | 35 | 0.10, 0.04 |
| pipelines | 1816111987 | 20.90 | `6ea925e` | 22.54 | 0.927 | 0.8 | 80 | 27.7 | 19.4 | 35 | 0.12, 0.03 |
| | | | `07edf75` | 22.47 | 0.930 | 1.0 | 77 | 33.3 | 24.3 | 34 | 0.10, 0.03 |
| scripts | 336637419 | 9.44 | `6ea925e` | 10.85 | 0.870 | 1.0 | 82 | 35.8 | 26.0 | 37 | 1.22, 0.89 |
| | | | `07edf75` | 11.14 | 0.847 | 1.6 | 82 | 40.7 | 31.4 | 37 | 1.28, 0.89 |
| scripts | 499444389 | 9.59 | `6ea925e` | 10.86 | 0.883 | 1.4 | 83 | 44.1 | 31.9 | 37 | 1.38, 0.89 |
| | | | `07edf75` | 11.88 | 0.807 | 1.6 | 83 | 47.9 | 35.9 | 37 | 0.81, 0.89 |
| scripts | 1352455176 | 11.07 | `6ea925e` | 12.01 | 0.922 | 1.4 | 83 | 40.2 | 29.7 | 37 | 0.80, 0.89 |
| | | | `07edf75` | 12.43 | 0.891 | 1.6 | 82 | 47.1 | 35.6 | 38 | 1.36, 0.90 |
| imports | 583705403 | 21.57 | `6ea925e` | 30.80 | 0.701 | 11.8 | 87 | 222.9 | 85.7 | 8 | 14.74, 0.02 |
| | | | `07edf75` | 34.33 | 0.629 | 12.0 | 89 | 287.0 | 122.5 | 8 | 15.17, 0.03 |
| imports | 2107074578 | 24.89 | `6ea925e` | 32.05 | 0.776 | 13.2 | 87 | 248.0 | 90.8 | 8 | 14.86, 0.03 |
| | | | `07edf75` | 34.44 | 0.723 | 12.0 | 89 | 289.9 | 127.5 | 8 | 15.85, 0.03 |
| imports | 719440336 | 26.09 | `6ea925e` | 34.71 | 0.752 | 10.6 | 88 | 261.9 | 100.0 | 8 | 15.26, 0.03 |
| | | | `07edf75` | 34.53 | 0.756 | 15.2 | 89 | 284.4 | 124.4 | 8 | 15.73, 0.03 |
| table | 413371898 | 11.15 | `6ea925e` | over 160 | 0 | never | 121 | 691.6 | 210.8 | 20 | 134.37, 103.53 |
| | | | `07edf75` | over 160 | 0 | never | 84 | 385.0 | 236.8 | 22 | 150.77, 0.19 |
| table | 247564202 | 10.55 | `6ea925e` | over 155 | 0 | never | 83 | 521.9 | 203.4 | 21 | 128.84, 0.16 |
| | | | `07edf75` | over 155 | 0 | never | 88 | 383.0 | 222.7 | 21 | 146.15, 11.14 |

**The table did not end within the benchmark's limit, with either commit.** Home's four cores alone should need some 66 s, six times the native run; that was not timed. Its rows give the counts up to the limit.
Work was 5% of the core-seconds, and 82 to 85% were idle beside waiting work. Home sent 80 to 91 MB/s on average, most of what its link carries.
Whether the job would have ended is not known. The third round (seed 84590863, natively 11.30 s) was interrupted during the run of `6ea925e`, when the time set aside for all rounds was up, so the table has two runs of each.

**Scripts has probably lost three or four points since `6ea925e`**: `07edf75` is slower in all three pairs, its median is below the old range, and its tracing thread takes 13 to 21% more time.
Imports is slower in two pairs of three, with 24 to 43% more tracing. With both commits its largest loss is the start, at 14 to 16% of the core-seconds. Ticker and pipelines show no change.
