# A storm of routine operations

Shutdowns and stopped daemons had each lost processes, and each had a case of its own. `make check-routine` mixes them at random moments. It is a weather of `tests/outside`, whose judge also checks timers, signals and output, and here excuses no loss and no replay.

Every run so far, each with six nodes on four cores and 60 or 70 s of operations:

| seed | link | `--recover` | operations | processes | moves seen | lost or replayed | promises broken |
|---|---|---|---|---|---|---|---|
| 2 | 1 Gbit/s | no | 37 | 43 | 27 | 0 | 0 |
| 3 | 100 Mbit/s | yes | 38 | 36 | 4 | 0 | 0 |
| 5 | 100 Mbit/s | no | 36 | 18 | 6 | 0 | 0 |
| 7 | 100 Mbit/s | no | 26 | 22 | 1 | 0 | 0 |
| 8 | 1 Gbit/s | yes | 46 | 69 | 12 | 0 | 0 |

A shutdown or a suspend counts as two operations. Seeds 3 and 5 moved little, so from seed 7 on most jobs start with `--on` and grow on a host.
In run 7 two guests left for a shutdown or a drain, and the longest shutdown took 69 s. In run 8 ten did.

This is thin evidence for 100 Mbit/s, where one move of 800 MB takes as long as a run. The storm has found nothing, and has not been run against a build without the fixes.
