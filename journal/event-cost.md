# What an event costs in a large job

## The problem
No event should cost home more because the job is large. The target is a factor of 1.2 between 5,000 guests on 250 hosts and 200 on 10, and nobody had measured it.
`make bench BENCH=event-cost` has both make 20,000 appends a second, and then take 10,000 signals, with all guests taking part. So each guest of the larger job is cold whenever its turn comes.

## Measured
A lab on a virtual machine with 32 cores, and a home with eight. One run each. The second waited 39 s in all for the hypervisor, and the first 1 s.

| µs of home, among 200 and among 5,000 | at first | f948b765 | its factor | without the idle load |
|---|---|---|---|---|
| an append | 105, 319 | 135, 163 | 1.21 | 1.05 |
| a signal and the `pause` after it | 411, 891 | 532, 920 | 1.73 | 1.65 |

**The first figure for appends was the benchmark's fault.** Sleeps of over 0.1 s go home, so the slow callers of the large job made a second call with each append. They now pause in pieces.

**Signals miss the target, and the cause is not proved.** The guess was `/proc/PID/io`, which home read at each report of a guest whose deputy had made any call. It now does so only after a call that can change those counts.
That saves a file for each signal here, but the figure does not show it, and it was not measured alone. By reading, what remains is a message for each signal where ten links would batch them, 313 threads for doorbells instead of 13, and cold caches.
The next step is a profile at full size.

## The idle load
It is half a core for 5,000 guests, and 0.31 to 0.33 for 2,000 on the same hosts. With 800 guests on 40 hosts and 7,200 sleepers at home, the keeper's time went 61% to placement, which samples every sleeper at each tick,
27% to tracing threads, and 12% to link threads.

## Listing 20,000 processes
A row takes two files under `/proc`. On an idle home 8,000 rows took 0.41 s at first, and 0.13 s when the kernel knew those names. They are now made on all of home's cores instead of four.
In `crowd`, whose callers use 7.8 of the eight, that gave 1.26 s in one run, against 1.3 to 1.6. So the wait is for CPU time, and the target of 1 s is missed. A later 0.67 s does not count: its callers made a fifth of their appends, in a run that waited 275 s for the hypervisor.
Next, take a sleeper's state and size from its last sample, which saves one of the two files.
