# A held worker dies of a signal for a group that it would have left

Found by a model testing real programs, at 06973583. 1505b09d has it too. Still open.

## How it shows
A forked worker calls `setsid` or `setpgrp` first, so that Ctrl-C or a closed terminal will not reach it. Such a signal comes 3 s after the fork, and the workers that are held die of it. That breaks R2, U23 and B13.

| 60 workers of Python's `multiprocessing`, on three cores and a real terminal | workers that died |
|---|---|
| `setpgrp`, and Ctrl-C after 3 s | 53 |
| `setsid`, and the terminal is closed after 3 s | 53 |
| `setpgrp`, and Ctrl-C after 15 s, when all have had a turn | none |
| `setpgrp`, and Ctrl-C after 3 s, without roam | none |

A script's `setsid ./worker &` lost none of 500. Those are probably held only at the last exec.

## Cause
The worker is held at its birth, in its parent's group, so the kernel sends it the signal. It then catches up, and leaves the group. But `UnderWay::next_signal` in
`process/stops/catching_up.rs` drops a group's signals only if they were inherited, and the worker's own are sent again. `is_for_group` also knows nothing of SIGHUP, nor of a SIGTERM from `killpg`.

## A fix that was weighed
Drop a group's signal when the worker leaves that group as it catches up. A parent of such workers usually answers Ctrl-C with a `killpg` for each, which [misses a held one](killpg-misses-held-worker.md).
The worker would then outlive both signals and compute for ever, which is worse than its death. So the two have to be mended together, by letting a fork make its first calls before its hold.

## Test
`tests/cases/detached-worker-dies`, which is expected to fail. It failed 8 of 8 runs, with 33 or 34 of 40 workers dead, and 2 of 2 at 1505b09d. It passed 2 of 2 with `CONTROL=1`, which leaves roam out.
