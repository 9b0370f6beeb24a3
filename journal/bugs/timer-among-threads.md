# On a host, a periodic CPU timer loses signals among many threads

What follows is the earlier state: see [cause-late-timer-signals](../cause-late-timer-signals.md).

**Open.**

## How it shows
With twelve threads computing on two cores, `ITIMER_PROF` gave 190 to 250 signals for 300 periods of 10 ms. A profiler then counts too little time. On overloaded cores, for 80 to 88 periods:

| threads beside the first | natively | on a host |
|---|---|---|
| 0 | 77 to 91 | 79 |
| 3 | 78 to 98 | 62 to 79 |
| 12 | 83 to 87 | 67 to 74 |

With 32 threads about half were lost. The first thread then once needed 24 s for a loop that natively takes one, and another run was cut off after 25 s. Why it got so little of the cores was not found.

## Cause
By reading, there are two. The [runner](timer-runs-ahead.md) waits for a core among those threads while they use up further periods, and it catches up with no more than four ticks. And each signal is raised at home, where two merge if the first has not been taken yet.
Natively a running thread takes each before the next is due.

## Why it is not mended
Catching up with a thousand ticks was tried. It gave 228 to 258 signals, so most of the loss has another cause. To lose none, home would have to count the signals that are owed, and still merge those that the program has blocked. That has not been written.

## Test
`tests/cases/timer-among-threads`, which is expected to fail.
