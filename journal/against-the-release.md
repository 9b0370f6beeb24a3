# `51cef44` against the release

Both commits ran in turn on one virtual machine with 32 cores that ran nothing else, with [these commands](../docs/benchmarks.md). Every job that ended had its native results.

## Each workload alone
The two took turns at going first. The last columns are medians for one process.

| workload | `6ea925e` | `51cef44` | keeper's ms, trips, MB out: old | new |
|---|---|---|---|---|
| farm | 0.914; 0.902; 0.913 | 0.891; 0.895; 0.958 | 8, 2, 1.0 | 10, 2, 0.9 |
| sweep | 0.797; 0.956; 0.844 | 0.893; 0.963; 0.847 | 13, 18, 0.9 | 10, 4, 0.8 |
| pool | 0.768; 0.824; 0.876 | 0.782; 0.862; 0.954 | 65, 61, 7.4 | 49, 29, 8.9 |
| imports | 0.737; 0.731 | 0.793; 0.777 | 225, 8, 15.1 | 100, 34, 5.2 |
| ticker | 0.780; 0.838; 0.824 | 0.805; 0.829; 0.821 | 39, 190, 0.7 | 34, 176, 0.1 |
| chatty | 0.777; 0.872; 0.812 | 0.719; 0.709; 0.709 | 44, 169, 0.4 | 41, 162, 0.4 |

The third run of imports met a limit of 290 s for all three, which was set too low. Chatty has lost ten points, most likely since the C library is [no longer patched](cause-readable-patches.md).

## The night
The old commit went first each time, so a drift of the machine is not balanced out.

| seed | commit | median | slowest | goodput | moves a process | jobs' CPU time over native | core-seconds | work, % | roam, % | waits for the hypervisor in the whole run, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 624031 | old | 0.591 | 0.286 | 0.570 | 1.61 | 1.00 to 1.13 | 5,585 | 51.6 | 4.0 | 34 |
| | new | 0.466 | 0.396 | 0.683 | 1.62 | 1.16 to 1.42 | 4,036 | 85.2 | 7.0 | |
| 566939 | old | 0.832 | 0.605 | 0.918 | 1.51 | 0.93 to 1.08 | 4,271 | 67.6 | 2.5 | 24 |
| | new | 0.655 | 0.555 | 0.767 | 2.12 | 1.03 to 1.29 | 4,512 | 74.7 | 5.2 | |
| 430532 | old | 0.985 | 0.944 | 1.015 | 1.22 | 0.86 to 0.96 | 2,951 | 91.1 | 2.6 | 0.8 |
| | new | 0.986 | 0.923 | 0.997 | 1.28 | 0.87 to 0.98 | 2,968 | 90.5 | 3.5 | |

The first had imports, chatty, appender, wide-pool, sweep and table. The second had pool, threads, wide-pool, chatty, imports and sweep, and the third farm, pipelines, pool, threads, chatty and scripts.

**The new median is lower in two nights of three.** Those two were disturbed, and even the sweep, which hardly makes a call, took 13 to 17% more CPU time in the new commit's turn. That points to the machine, but the waits were not timed by turn.
Both also had imports and a wide pool, which the third lacked, and roam's own share and the second night's moves did rise. So a real loss is not ruled out. The next step is the same two seeds with the new commit first.

## Not run
The nights took longer than planned. Births (284) and scripts (58) ran once for the old commit only. The other workloads, signals, the pool's rate, mixed calls, the cost of an event, starts and input did not run.
Peers, moves and the cost of `--recover` were run at `ca835ef`, but their output was lost unread.
