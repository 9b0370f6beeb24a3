# Jobs that together outgrew their home had processes killed there

## How it showed
In [the outside check](../outside-check.md)'s packed runs with `--recover`, several jobs together want more than their home of 1,200 MB has. The kernel killed some of their processes there.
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

With these changes, the same four seeds had no kill. Of five more, one had a single kill, which had [a further cause](grown-in-return.md). These runs had the same logging, and six cores.
With that mended too, at 2e0262c, seeds 6047, 6071, 6079 and 6087 were run with `--recover`, and none of the four had a kill.

## A limit that stalls instead of killing
That would need no samples, but it would have mended none of these: what it stalls must still be moved or given room, and a return is written by the keeper itself.
It also needs a cgroup for the job, [which was weighed](home-filled-at-once.md) and has [faults of its own](late-growth.md).

## Tests
`tests/cases/returns-fill-home`, `recall-fills-home`, `second-job-kills` and `timer-fills-home`, each of which had a kill before the fix.
`a_process_that_fills_its_home_while_it_leaves_is_held` and `a_parent_that_fills_its_home_by_writing_to_what_it_shares_with_a_child_is_held` are in `crates/sched/tests/full_home.rs`, and each fails without its fix.
Each case passed 10 times in 10. On cgroup v2, in an emulated machine, `second-job-kills` passed its one run, and so did `returns-fill-home` and `timer-fills-home` at half the sizes.

## Cost
- Claims and grants have new fields, so the protocol has changed.
- A large return begins a few milliseconds later, or a second if home's daemon is dead.
- A process that waits to come home for a changed file, a fault or a core dump has no call served meanwhile, and so can be late for a signal or a lost child.
- On a home that another job has filled, and with no host, a process of over 16 MB waits for 60 s before it tries the last sixteenth of the memory.
- On a full home, a handler that only sets a flag, as Python's do, has no effect from a signal's second time in 10 s until the process is released. [Requests to end](second-ctrl-c.md) are excepted.

## What is left
- Jobs that fit nowhere, and wait for each other, still end with a kill after that minute.
- A return that `roam move` or `--shuffle` orders does not ask for room. Nor does that of a replay which was made under home's own runner.
- Growth that outruns the samples is [another bug](unseen-growth.md).

## Tried against the fix
A second engineer read the change, and ran other programs against it. A guest of 160 MB with checked contents waited for a home that another job had filled:

| it waited for | meanwhile | outcome |
|---|---|---|
| a changed file | SIGINT, SIGKILL, or SIGTERM under a timer of 3 ms (21 runs, with round trips of up to 19 ms) | it ended at once, by that signal |
| a changed file | its host crashed | SIGPWR, within 9 s |
| a changed file | home's daemon was killed; or a handled signal came. Then the other job ended | it came home, with the right contents |
| a core dump | the other job ended | it came home, and ended by SIGABRT |
| a call, with `--recover` | its host crashed, also while it was on the disk and had threads | it was recovered, and ended with the right contents |
| nothing, but it used shared memory often | its host was drained | it left for another host |

A Python pool whose workers each make a call at home spread, and gave the right sum. Three faults were found and mended:
- [A held Python program did not act on a second Ctrl-C](second-ctrl-c.md).
- [A return waited for ever beside a spinning sibling](return-waits-in-vain.md), although other jobs could have made no room.
- A guest that used shared memory often asked for its return at each access, and that called off an order to leave for another host. In the lab it still left within 4 s. It could also have ended
  another thread's wait for room, so that nobody would have brought that thread home. Now it asks in neither case (`Scheduler::may_return_at_will`).
  `a_guest_that_would_rather_be_on_its_full_home_keeps_its_order_to_leave_a_draining_host` fails without that. Nothing tests the second.

From the code, a fatal signal could wait with a thread that is parked until its next call (`serving/repeats.rs`). The 21 runs under a timer were made to show that, and did not.

## On cgroup v2
In an emulated machine, at half the sizes, the guest of `recall-fills-home` had not made its 5,000 accesses to shared memory in time. That is the emulator: they go on steadily, at 33 ms each with cgroup v2 and 31 ms with v1.
With 600 accesses, the case passed its one run on each. With all 5,000, the other guest's minute of waiting ran out, and it came home to a kill, as is said above.

`tests/cases/slow/second-job-kills-later` shows what is still open: the kill after that minute.
