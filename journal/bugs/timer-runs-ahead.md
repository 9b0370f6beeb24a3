# On a host a CPU timer ran ahead of the CPU clock, and over moves it fell behind

## How it showed
A periodic `ITIMER_VIRTUAL` gave 7 to 19% more signals on a host than the process's CPU clock allowed. Natively the two agree within 3%. Under `--shuffle 0` it gave only 63 to 83% of those that the program's work was due.

## Cause
Both come from the kernel's timers, which count ticks and not time. A timer expires at a tick, the guest then waits for home to handle the signal, and at the next tick it is charged for a whole one. And such a timer cannot be set to less than a tick, so
each move rounded up what was left.

## Fix
On a host the runner now keeps both timers, by the body's exact CPU clock, and answers `setitimer` (`host/src/body/cpu_timers.rs`). The kernel's timers are kept close to them, to wake it and to answer `getitimer`. It also looks whenever it finishes a call, which serves a process that never stays for a tick.
An image has the exact time left. What home's kernel has to round up is taken off when the process leaves again.

A timer no longer expires as its process comes home, as it had since [starved-cpu-timer](starved-cpu-timer.md). That could cut short a sleep in which no CPU time was used.

## Test
`tests/cases/timer-runs-ahead` now gives 98 or 99%, and also demands at least 90. `tests/programs/regressions/moving-cpu-timer.c` is for the moves.

## Cost
Protocol: the timers in an image have another form. Away, `setitimer` of these timers is a call to the runner and stops the thread for an injected call, so a loop that does little else is some twenty times slower. Each signal takes an injected call too, unless the period is at most two ticks. While one runs, each call to the runner reads three more clocks.
A child of `vfork` that uses such a timer before its exec brings its parent home.

## What is left
The CPU time of a move itself counts on the clock, but not for the timers. Away, `getitimer` can be some ticks off the time at which the signal comes.

## Attacks
A second reader found four defects in the first form of the fix. None of them was in 6753109, and all are mended.

| what showed | cause | fix | test |
|---|---|---|---|
| CPython's `test_itimer_virtual` did not end within a minute. It polls `getitimer` until a second of user time has passed | The runner answered `getitimer`, so the process hardly ran | The body's kernel answers again. Its timers have the true interval, and are set anew after each expiry. The loop takes 1.4 s, and 1.1 s natively | `cpython::test_signal::away` |
| A thread that slept for a millisecond at a time got up to 174 of 200 profiling signals, and natively 3 | A timer that was due went to whichever thread next finished a call | In a threaded process that happens only once it is four ticks overdue. That thread now gets 1 to 10 | `tests/programs/regressions/profiled-thread.c` |
| A process that mostly made calls got 2 signals of `ITIMER_VIRTUAL` for 9 periods of user time | System ticks were taken from the exact total, and can exceed it | User time is at least the user ticks' share of the total | `user_time_passes_even_if_the_ticks_run_ahead_or_miss_the_process` |
| A timer that was off lost its interval at an `exec` away | Only running timers brought the process home | Any that is set does | `tests/programs/regressions/exec-keeps-interval.c` |

One-shot timers of 1 µs to 31 ms, of both kinds, were tried with `--on`, `--recover`, `--shuffle 0` and `15`, and with 100 MB under `--shuffle 100`. There was no second signal, none after a cancellation, and no sleep was cut short.
None of 200 came early on a host, against 10 of 100 at 6753109. Of 300 under `--shuffle` 3 did, presumably at home, where the kernel's ticks count. Periods of 1 to 30 ms gave 94 to 99% of their signals on a host, as natively, and 81 to 94% under `--shuffle 20`. Errors and `fork` are as natively.

## Second reading of the tests
`timer-runs-ahead` keeps its program and its upper limit, and adds a lower one. The list of calls that run in a body lost `setitimer`, and the filter's test allows just the two CPU timers at the gate. All are as strict as before.
With three labs on four cores, `timer-runs-ahead` gave 95 to 98% in ten runs, and `moving-cpu-timer` had 5 to 10 signals more than periods in thirty.

## Short timers came late
`tests/programs/regressions/cancelled-cpu-timer.c` then failed, since none of its timers of 4 ms expired within a step of 4 to 12 ms. At 6753109 about 95 of 1,000 did, and 8 after the first fix.
The runner waited, by the exact clock, for the tick that Linux adds to each timer too. So the kernel's alarm mostly came too early, and the next one two ticks later. An alarm now counts once the time that was asked for has been used.

## Attacks on that change
A further reader compared both timers with native runs, under `--on` and `--shuffle 20`, with one thread and with three, on quiet cores and beside ten other labs.

| tried | result |
|---|---|
| 60 one-shot timers of 1 µs to 25 ms in each run, with `getitimer` polled until it gave zero | none was lost or came twice. On a host none came early; under `--shuffle` one did in 4 of 8 runs, and natively up to 10 on busy cores |
| the user time until such an `ITIMER_VIRTUAL` expired | 7, 8, 16 and 31 ms for 1 µs, 4, 12 and 25 ms, and natively 8, 8, 16 and 32 |
| a cancellation near the expiry, with one thread | its old value always agreed with whether a signal came |
| periods of 1, 5 and 10 ms | 34 to 39 signals for 40 periods of 10 ms, and natively 37 to 39. With three threads on overloaded cores only 25 to 37 |
| a timer set by a thread that then ends, threads shorter than a period, a first thread that has ended, and `sigwaitinfo` | as natively |
| a timer of 1 to 28 ms that outlives an `exec`, by the first thread or another | it ended the new program in 10 runs of 10 |
| the longest time that can be set | **the timer expired at a move**: [endless-cpu-timer](endless-cpu-timer.md) |

Among several threads, `getitimer` gives zero before another thread has begun the handler more often than natively: in up to 30 of 60 rounds, against 7. On overloaded cores, up to 5 of 100 cancellations there had an old value that did not agree with
the signals of the next 20 ms. Those are late handlers. With the signal blocked, so that `sigtimedwait` can be asked at once, the old value
agreed in all of 731 rounds at home, away and shuffled, on overloaded cores. With a handler none was lost or came after a cancellation in time, and the latest took 26 ms on a host, against 4 natively.
The missing periodic signals [are a bug](timer-among-threads.md).
One run on a host, beside those labs, did not get through its first 60 timers in 100 s. A shorter program showed that it was advancing, at a sixth of the native pace, and on quiet cores the run ended.
