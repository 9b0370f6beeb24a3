# Watching a job

A researcher wants to know how far a job has come, why it is slow, and what became of a process. Nobody is watching most jobs,
so those must pay next to nothing.

## Recording the timeline
The daemon's list of events was there already, and a trace could have been made from it. But it has no births, ends or releases,
and one job of 2,000 processes would have pushed every other out of its 20,000 places. Sampling all processes on a timer costs
2,000 looks at each tick and misses short moves. So each process has a list of spans in its keeper. Its task compares three
facts before each turn, and adds 16 bytes if they have changed. No code that holds or moves a process has to remember to record it.

| lab, a busy machine; a job of 2,000 processes | keeper's CPU time |
|---|---|
| nearly all held, nobody watching | 263 ms in 10 s |
| the same under `roam top` | 281 ms in 10 s |
| one `roam jobs` | 5 ms |
| one `roam trace` (2 MB of JSON, made by the command) | 13 ms |
| reading each command line at its exec, the only system calls that recording makes | 9 of 13,808 samples in the kernel's `proc_pid_cmdline_read` |

Two wrong guesses. A process that ends away seemed to come home for 50 µs, since its body goes before its deputy. And
the first texts were shared out at each exec, so a loop around `date` would have used them all up; they now are when a story is kept.

Perfetto 52 opened a trace with no error in its import statistics, and drew its arrows. A lane for each process gives 2,000 rows that
say little. Lanes for each *node* show idle cores as gaps, and showed at once how late the workers of a pool leave home.

## The time left
roam does not know a job's work, only how long its processes have computed. Four ways were tried on 2,000 simulated processes.

- *Rate*: time so far × processes left / processes ended.
- *Mean*: each process will be as long as the mean of those that have ended.
- *Survival*: the curve of Kaplan and Meier, which also counts those that go on. It was in use at `2223895`.
- *Fit*: a log-normal curve fitted to both, and the time at which half a process is expected to be left.

| lengths | cores | rate | mean | survival | fit |
|---|---|---|---|---|---|
| equal | 120 | 1.23 | 1.05 | 1.01 | 1.04 |
| | 500 | 1.04 | 1.08 | 1.21 | 1.01 |
| log-normal, sigma 0.6 | 24 | 1.05 | 1.09 | 1.05 | 1.04 |
| | 120 | 1.35 | 1.79 | 1.38 | 1.10 |
| | 500 | 5.5 | 17 | 2.8 | 1.23 |
| | 2,000 | 20 | over 100 | 9.4 | 1.60 |
| uniform | 120 | 1.10 | 1.29 | 1.07 | 1.28 |
| | 2,000 | 1.35 | over 100 | 9.4 | 3.1 |
| two kinds, 19 times apart | 120 | 1.24 | 1.85 | 1.09 | 1.36 |
| | 2,000 | 2.5 | over 100 | 9.0 | 3.0 |

Each figure is the typical factor between forecast and truth, at 10, 25, 50 and 75% of the job, over 41 seeds; 1 is perfect.
Survival was expected to win, since it cures the bias of the mean. It was hardly better than the plain rate: on a large cluster a
job lasts as long as its longest process, and that curve knows nothing beyond the oldest yet seen. The fit does, at the price of
seeing a tail where there is none. It is the only one that is never far out on average, and takes under a millisecond.

For `make -j` and `xargs -P` any forecast would say "two seconds" for an hour. A job whose ends keep being followed by births gets none.

## The map
At 80 columns, 1,000 symbols take 15 of 24 lines. Sorting nodes into a bar by state is compact but hides which node is down, and
scrolling hides the rest. So the map takes the most detailed form that fits in half the screen: a named bar, a symbol, or a symbol for
several neighbours, among which one that is down always shows. Colour only repeats what the symbols say, so `NO_COLOR` loses nothing.
Each screen asks 32 nodes for news, and relies on gossip for the others. It was looked at in a lab of 1,000 nodes, at 80x24, 100x28 and 200x60.

## Telling of a loss
The shell's "Power failure" names neither host nor cause. A line on the job's stderr would change its files and pipes, which no run
without roam has. Events alone are read by nobody. So the keeper writes one line for each lost host to the process's *controlling terminal*,
as `write` does, without blocking and at most ten times. `mesg n` would be the customary way to refuse it, but Debian's
profile for root sets that by default, so it is `--quiet`.

## What playing the researcher found
Jobs of make, xargs, GNU parallel, `wait -n`, Python's futures, joblib and pools of each start method, R, Octave, Fortran with OpenMP, and
workers that share state through `flock`, renames, SQLite, a shared offset and shared memory all gave their native results.

**Ctrl-C could go unheard.** After Ctrl-Z and `fg`, 2,000 processes woke on a one-core home. Their shell looked busy there, and was held
in the moment when it had SIGINT blocked, so the signal could not release it. A process that has had eight children is now never held for load.

**`kill` of a held subshell did nothing** until its turn came, which might be hours. A shell blocks SIGTERM around `fork`, and the child is
held before it can unblock it. Polling `/proc` for pending signals would cost every held process something all the time. Instead it rests with
SIGHUP, SIGINT, SIGQUIT and SIGTERM unblocked. If one comes, the keeper restores the mask and passes it on, which makes the kernel queue it
again unchanged, and lets the process run. A process with several threads, or one that is held away, still waits.
