# Jobs that together outgrew their home had processes killed there

## How it showed
In [the outside check](outside-check.md)'s packed runs with `--recover`, several jobs together want more than their home of 1,200 MB has. The kernel killed some of their processes there.
Seeds from 6007 in steps of 8 were run once with each program, on five cores each:

| at | runs with a kill | breaches of P4 |
|---|---|---|
| ae7be01 | 2 of 12 | 3 |
| 7c291ba | 2 of 9 | 3 |
| d331cdc | 6 of 9 | 20 |
| 840664f | 7 of 12 | 22 |
| 840664f without 0e69801 | 6 of 12 | 14 |

One run at d331cdc also broke P5, twice. Its record was not read.

## Cause
Four runs were made with keepers that logged each decision beside home's real memory, and all had kills. None came of fast growth: home filled at 0.2 to 2 GB/s, and the keepers
saw it go. Each time, something that they did not or could not stop took the last 75 MB.

| what took it | why nothing stopped that |
|---|---|
| A guest that came home for its shared memory, or for a changed file | Only a return for a call asked for room |
| A guest that came home for a call, with room by its own job's count | Other jobs did not hear of it, and grew or came home into the same room. And where other jobs had filled home, no wait was thought to help, so it came at once |
| The first worker of a new job | A job with one worker gets home's last memory as a last resort. A newborn is small, so it got that without a wait, and kept it while it grew to 200 MB. Then the next did |
| A process on its way to a host | It runs while it is copied, and was not sampled meanwhile |
| A held process with a periodic timer | Each tick ended its hold until the next sample, in which it took 1 to 25 MB |
| A parent that wrote to pages which it shared with a child | Its size stays the same, so it was not taken to be growing |

All six are older than the rise. The likeliest reason for that is the third: since fcd5773 a parent that reserves 1 GB with `MAP_NORESERVE` is held, and jobs reach the last resort sooner. That was not tried apart.

## Fix
- **Every return of over 16 MB waits until home's daemon has heard of it** (`Scheduler::may_return`). A claim now says what the job has at home and what is on its way there, and the ledger
  takes other jobs' arrivals from what it grants. Of two returns that do not both fit, the later one is answered with no room, and waits. One that is only for the speed of shared memory is not made without room.
- **Other jobs' memory is waited for**, since their processes leave as hosts come free: for 60 s, before a job takes the last memory or comes home regardless (`sched/src/job/room.rs`).
- **The last memory that a small process gets at once is taken back when it passes 16 MB.** It then waits as a large one does.
- **A process is sampled while it leaves**, and held like any other. So is a large parent that takes many page faults.
- **On a full home, a signal that has just woken a held process runs only its handler** (`home/src/process/stops/wakes.rs`). Placement is not told of that. Otherwise each tick would begin the
  process's wait anew, and a job that has nowhere to go would never reach its last resort.

With these changes, the same four seeds had no kill. Of five more, one had a single kill, which had [a further cause](bug-grown-in-return.md). These runs had the same logging, and six cores.

## A limit that stalls instead of killing
That would need no samples, but it would have mended none of these: what it stalls must still be moved or given room, and a return is written by the keeper itself.
It also needs a cgroup for the job, [which was weighed](bug-home-filled-at-once.md) and has [faults of its own](bug-late-growth.md).

## Tests
`tests/cases/returns-fill-home`, `recall-fills-home`, `second-job-kills` and `timer-fills-home`, each of which had a kill before the fix.
`a_process_that_fills_its_home_while_it_leaves_is_held` is in `crates/sched/tests/full_home.rs`.
Each case passed 10 times in 10. On cgroup v2, in an emulated machine, `second-job-kills` passed its one run, and so did `returns-fill-home` and `timer-fills-home` at half the sizes.

## Cost
- Claims and grants have new fields, so the protocol has changed.
- A large return begins a few milliseconds later, or a second if home's daemon is dead.
- A process that waits to come home for a changed file, a fault or a core dump has no call served meanwhile, and so can be late for a signal or a lost child.
- On a home that another job has filled, and with no host, a process of over 16 MB waits for 60 s before it tries the last sixteenth of the memory.
- On a full home, a handler that only sets a flag, as Python's do, has no effect from a signal's second time in 10 s until the process is released.

## What is left
- Jobs that fit nowhere, and wait for each other, still end with a kill after that minute.
- A return that `roam move` or `--shuffle` orders does not ask for room. Nor does that of a replay which was made under home's own runner.
- Growth that outruns the samples is [another bug](bug-unseen-growth.md).
