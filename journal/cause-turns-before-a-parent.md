# A parent's stops wait behind every other process

## The problem
`make check-promises` broke `LossSeenInTime` on six cores, [as it had before](bugs/starved-keeper.md). In storm 41 two children had ended at home after 7 s, and their parents reaped them 6 and 11 s later.

Only parents in jobs with `--shuffle` were that slow. Those that never left home took 0.5 s at worst. Being away was not the cause, though: one late parent was at home throughout, and took 0.5 to 1 s for each child.
A home has a part of one core there. Sampled for 50 s, its tracing threads ran for 2 to 4% of the time and waited for the core for 33 to 64%. Reaping a child takes about six stops, and each
comes after a turn of every other process that has something to do.

## What was tried
One run of storm 41 each, on six cores. The delay is from a lost child's end at home to its own parent's wait, and may be about 3 s. It includes parents that a fault excuses.

| each on top of the last | losses | delay at 90%, 97%, worst | over 1.5 s | breaches | moves seen |
|---|---|---|---|---|---|
| before | 388 | 1.24, 2.52, 11.3 s | 31 | 2 | 4,074 |
| all of the keeper's threads are hurried, and `--shuffle` pauses, from 2 s before the loss | 325 | 1.01, 2.10, 6.3 s | 17 | 2 | 3,683 |
| other processes stand aside, once the keeper has waited 0.5 s for a core | 428 | 0.87, 1.60, 4.1 s | 16 | 0 | 3,888 |

Both are kept (`home/src/losses.rs`, and `stand_aside` in `home/src/process/stops/reaping.rs`). These are single runs, and the last binary also had other changes, to moves and placement.

## Wrong guesses
- That priority would do. At a niceness of -15 a tracing thread still had only 4% of a core. A lost host has guests of all the home's jobs, so their keepers are probably all hurried at once.
- That the parent should be brought home. That move alone took 2.3 s in one record. It was not built.

## Cost
On a keeper that is short of a core, for as long as a lost process is unreaped and 4 s at most, each turn of the job's other processes waits up to 0.5 s. That slows their births, moves and stops. Ordinary calls
of a process whose task sleeps do not take turns. A keeper that has its cores pays one look at a flag for each turn.

## What remains
This widens the margin and proves no bound. A parent that is away still makes several round trips for each child, so `slow-reaper` stayed marked until ab1195a1. Only `make check-promises` tests these changes.

## Marked cases for what is left
`tests/cases/threaded-slow-reaper` shows a parent whose second thread sees 160 lost children late.
