# Saying what limits a job

## The problem
`roam top` showed 5 of 6 cores busy while a job got 1.8, since it counts grants. `roam why PID` was accurate, but nobody knows which of 2,000 processes to ask about.

## Options
Only the last was built.

| option | why not |
|---|---|
| the commonest sentence of `roam why` | on a full cluster, 1,500 held processes may all be "behind a full link of moves", although no core would take them. And guests that have a core and wait for home get no sentence |
| thresholds on home's CPU and link | home's CPU is full in every healthy job. A virtual or shaped link does not tell its speed |
| running totals in the keeper | a cost at every birth and call, for a question that is rarely asked |
| **watch for a second when asked, and account for the cores that were wanted and not got** | |

Each process's lack is measured: held, runnable without CPU time, or waiting for home by its host's report. The scheduler is asked only what would keep it from an idle core.
A cause is worth the cores that its removal would fill, so that of a pin is at most the number of idle cores. The largest wins if it is a fifth of what the job gets.

Waits for home are the link's if the interface is 80% full or a trip carries 32 kB on average, the CPU's if home is 80% busy and the keeper has half of it, and otherwise round trips.
A guest that waits for a slow pipe would wait natively too. So up to 32 deputies are looked at 20 times, and their time inside a transfer is taken off.

## Wrong answers of the first version
| said | cause | cure |
|---|---|---|
| `too-few-processes`, "0 want a core", of two `dd` that had just arrived | a process that moves during the second has no rates | such processes count as wanting, and if they are over a quarter, the job is watched again |
| `share`, "other jobs have 1", of a job that was alone | its own grant for a pinned process came and went between the daemon's count and the keeper's | both are counted at the start, and others never have more than they are known to hold |

## What is left
- It describes one second. A job with phases gets the answer for the present one.
- Only a deputy's first thread is looked at, so another thread's short waits for a pipe count as round trips.
- Calls of over 200 ms are not in a host's count of waits. So while the job's traffic is in bulk, a guest that sleeps beside an idle deputy is taken to wait for the link, though it may wait for a thread of its own.
- `home-cpu` has a unit test, and was seen once for `xargs -P8 true`. `home-memory` has no test and has not been seen.
- A profiler outside the job still reports too little without a word. The keeper cannot see it attach.

The line on the terminal is armed by the periodic report, which exists anyway, and only then is the job watched.

## A trial without reading its code
At `51cef44`, three jobs were made slow on purpose in a lab of four one-core nodes with 1 ms. So the causes were known beforehand, and no package was installed. All three answers were right.

| job | limit | its words |
|---|---|---|
| `xargs -P$(nproc)` | `too-few-processes` | advise `--cpus all` |
| eight workers under `unshare --pid` | `pinned` | "it is in a namespace of its own for PIDs" |
| four shell loops that append to a log | `round-trips` | advise fewer and larger calls, and `roam why PID` for the commonest |

## Marked cases for what is left
`tests/cases/why-blames-trips` shows a second thread's waits for a pipe being taken for round trips.
