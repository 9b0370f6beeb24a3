# Held processes that were signalled one by one died before they had a handler

## How it showed
Of sixty scripts that handle SIGTERM, up to 38 were killed by it.

## Cause
The first to end freed their cores, so others were let go just before their own signal. Three limits of [catching up](bug-signal-kills-held.md) then ran out too soon:
its 0.9 s passed while dozens shared two cores; a process counted as behind for only 10 ms of CPU time, where Python needs 25 ms; and those in the line gave up after
a second, before the first had shown that waiting helps.

## Fix
For a signal that would kill it:
- a process that is waiting for the CPU keeps catching up until it has had its time, for 10 s more at most;
- it counts as behind for 100 ms of CPU time after its hold (away, only within 0.9 s and below 32 MB, since it has to come home);
- the line waits until the first process has shown whether catching up helps. Ctrl-C still does not.

## Test
`tests/cases/slow-kill-loop`. It keeps its mark: in three runs of ten, one script of the sixty did not end well. Other work shared the lab's cores in those runs.
The cause has not been traced. One candidate is a guest that other work keeps from its core for over 0.9 s, after which it no longer counts as behind.

## Cost
A process that is killed within 100 ms of CPU time after a hold first computes for another 10 ms, or loads for up to 0.9 s.

## Attacks
Twelve Python scripts got SIGTERM 0.7, 1.05, 1.15 and 1.5 s after their start, which is before and around their first turns. All handled it.
