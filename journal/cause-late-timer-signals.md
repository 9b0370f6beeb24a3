# CPU timers and the time that home's kernel lacks

## A periodic timer lost signals among many threads
With twelve threads on two cores, `ITIMER_PROF` gave 190 to 250 signals for 300 periods. Native runs in the same lab gave 299 for 301 and 306, 301 for 308, and 298 for 303.
So this is no native answer, although one native run on a busy machine had only 277 for 303.

**Cause.** To push a frame and to return from it, the runner has the thread run several times, and waits for each. Among twelve threads each of those turns
takes milliseconds, in which the others use up further periods. Signals were thus delivered more slowly than they fell due, and the runner dropped what it owed beyond four ticks.
That is why [a larger allowance alone](bugs/timer-among-threads.md) had not helped: the debt grows without end.

| version | signals for about 300 periods |
|---|---|
| 6ea925e | 190 to 250 |
| one signal at a time; when behind, park the threads that are running, give each one signal, and let all go | 219, 231, 231, 245, 309 |
| **while behind, every thread waits in line, and leaves it with a signal** | 301 of 304, 298 of 300, 302 of 302, 305 of 306 |

In the second version a log showed the debt at its limit of 210 ms throughout. Each round found only about three threads running. The others were at the end of a handler,
and were let go to compute while the round went on.

A thread that waits uses no CPU time, so the debt can only fall, and each leaves the line at its turn whether or not it takes a signal (`host/src/body/cpu_timers.rs`).

**The cost** is that a threaded process on a host computes no faster than one round trip for each period. A profiler at 100 Hz on sixteen cores needs one every 0.6 ms. This was not timed.

## A timer does not count the time that moves take
Over 300 calls under `--shuffle 0`, the CPU clock counted 279 ms and the timer 92. **Linux gives such a pair too.** Its clock is exact, but these timers count only the ticks
at which the process is running. A program that waits for `CLOCK_MONOTONIC_COARSE` to step, computes for a third of a tick and sleeps again got 281 ms from the clock and
12 from `ITIMER_PROF`, natively on Linux 7.3. A move is such a burst, of about a millisecond.

| cure | verdict |
|---|---|
| count moves on the timer | [tried](bugs/timer-behind-moves.md): up to 22 ms early. And moves alone would then end a process that only sleeps, by SIGPROF |
| take them off every clock | not built. Home's kernel has counted the deputy's time for good, so each account would need a negative amendment |

So the old case asked for more than Linux does. `tests/cases/timer-behind-moves` now computes for two ticks between its 300 calls. With the same 30 ms of slack, the timer has to
count all of that computing, and no more than the clock.

To refute this, find a bound on the difference that every native run keeps. Note that the native run above is of another program: the old case's own, which hardly uses any time natively, does not give it.

## Second reading
The native run above sleeps, and the old case's program does not. So its loop, `close(dup(1))`, was run natively for 280 ms of CPU time. Alone, the timer counted 280 ms. Beside a real-time task that had the same core at each tick, it counted 0, in three runs of three.
**So Linux keeps no bound, even for a program that never sleeps**, and the old case asked for too much. Its 300 calls would take so long only on a far slower machine. The new case keeps the 30 ms, and also fails a timer that runs ahead.
