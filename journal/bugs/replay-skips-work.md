# A replay left out work that a signal or another thread had ended

## How it showed
A Monte Carlo run sampled until an alarm, or until its main thread woke from a sleep, and printed its result later. After a recovery it reported 437,827 samples
instead of 1,794,953,689, with 3 s of CPU time and status 0.

## Cause
A replay gave each signal and reply after a millisecond at most. The requests were the same, since the count had not been shown to anybody yet.
The same happened to the timeout of a futex, and to an alarm that rang at home after the host had died.

## Fix
The runner logs the CPU time that the body has used, before any entry and four times a second (`Entry::Computed`). A replay does not pass such an entry until it has
used as much, or until no thread can go on without the log. The time is counted from the entry before, so that a slower host's lag in one phase does not shorten the next.

That alone would lose recoveries that used to work. Take a main thread that prints a dot each second until a worker is done. On a host that is a little faster, the worker is done
one dot early, and the requests differ. So a replay that diverges is tried again, at a pace that falls in small steps (see below).

The second try also gives a signal that came between two calls right after the first, where the first try gives it at the second. `recovery::cpu_time_adds_up_after_a_replay` had failed once
in a way that fits a loop which saw its handler's count one call earlier than the replay did. That failure did not come again in 40 runs, before or after these changes.
With thousands of further calls after that loop, so that a loss nearly always follows it, 2 of 36 runs diverged in a `read` before these changes, and none of 78 after them.

CPU time is no exact measure of work. A run that is ended by time gets another count in a replay, as it does in any two native runs.

## Test
`tests/cases/replay-skips-work`. `tests/cases/replay-keeps-pace` has a futex's timeout, many short sleeps, an alarm after the crash, and a worker that is faster in the replay.

## Cost
- Protocol: the log has a new kind of entry, and a replay's plan a new field.
- Speed: a body that computes under `--recover` sends four more small messages a second, and its CPU clock is read up to once a millisecond.
- Availability: a replay now includes the computing since the last call, so handlers and moves wait for that too. A replay that cannot be exact is made three to ten times before the SIGPWR.

## Attacks
- On a slower host, a worker that had finished in time was cut short: [replay-on-slower-host](replay-on-slower-host.md).
- The second try was first made at half pace. A program sampled for 1 s, and then printed dots until a worker was done. On a host that was a quarter faster,
  it reported 2,429 of its 3,851 samples. Now the second try keeps the pace, and later ones lower it by 15% each on the same host, while that shows itself to help (`Manner::next`
  and its test). The same program got 3,517 of 3,918, and 1,766 of 1,952 on a host 2.5 times as fast, which half pace is too slow for. Those recoveries took 18 and 36 s on shared cores.
- What is left: one pace serves the whole log. If only a part of the first run was slow, time-boxed work in another part is done as on a slower host. A replay that diverges by
  chance may succeed at a lower pace. A host over four times as fast can lose the recovery of a process whose requests depend on such a race.
- `NeverHangs` and `SignalsArrive` can show in runs with planted bugs, which wait only 5 s for the end of a job. A loss can take 7 s, and its replay more.

## Later
[A lead that was too short to see](replay-keeps-pace.md) ended the tries too soon, and the pace now holds for [a stretch of the log](replay-slow-phase.md).
