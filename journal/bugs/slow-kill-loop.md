# Held processes that were signalled one by one died before they had a handler

Mended: see [cause-debt-by-the-clock.md](../cause-debt-by-the-clock.md). What follows is from before that.

## How it showed
Of sixty scripts that handle SIGTERM, up to 38 were killed by it.

## Cause
The first to end freed their cores, so others were let go just before their own signal. Three limits of [catching up](signal-kills-held.md) then ran out too soon:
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

### A search for the cause, which failed
With each signal's way logged, no script died in 104 rounds: with two to four labs on the same four cores, beside bursts of other work and steady work, with the signals after 1.1 to 3 s, and with a wrapper
that execs. The case itself passed three times in three. The mark stays, since nothing that would explain the earlier failures is known to have changed.

Reading showed three more ways in which a process stops counting as behind too soon. None was seen to kill one, so none was changed:
- one that is let go at home, and then moved before it has its handler, does not come back to catch up;
- a second hold, at an exec, replaces the time that the first one owed;
- 10 ms of CPU time between two loads ends its catching up. Python needs up to 5 ms, and perhaps twice that on a machine whose other cores are busy.

Scripts that compute for 60 ms before they set their handler did die, 35 to 56 of the 60 with three labs on four cores, as that last rule would have it. They were not run natively under that load.

## Cost
A process that is killed within 100 ms of CPU time after a hold first computes for another 10 ms, or loads for up to 0.9 s.

## Attacks
Twelve Python scripts got SIGTERM 0.7, 1.05, 1.15 and 1.5 s after their start, which is before and around their first turns. All handled it.
