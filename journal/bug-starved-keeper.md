# A parent sees its lost children late if its keeper gets little CPU time

**Open.**

## How it shows
`make check-promises` [fails](long-checks.md) the rule `LossSeenInTime`. At 6753109, on six cores, 10 losses were seen late, by up to 3.1 s, where some 2,700 were timed. Each of the four storms had at least one.
Storm 3 had four. At dc0dbba it had one on the same cores. At 6753109 on eight cores it had one of another kind. Those are single runs, so it is not known whether the fixes in between have made it more frequent.

## Cause
In the records that were read, the child had ended in time, some 7 to 8 s after the fault. Its parent had several children to wait for, and took 0.3 to 1 s for each. At home,
`wait4` and each reading of a CPU clock stop for the keeper. Two such parents were followed scan by scan. They were at home, were not being moved, and were in a ptrace stop in four scans of five.

The cores were 97% busy, and twenty nodes have equal weights. So a home had about a quarter of a core for its daemon, some ten runners, and the keepers of 120 processes.
A keeper's tracing thread ran for 2 to 7% of the time, and waited for a core for 64 to 88%. Runners took a third of all CPU time, and daemons a sixth; no one function stood out.

A user can bring this about on a quiet machine too. All his keepers share one cgroup, in which the threads that hash mapped files have nice -10 and the tracing threads 0.

## What was tried
A user's keepers together weigh as much as one runner. With nine times that weight, storm 3 had 12 late losses, and its keepers waited as long as before: the whole node was short of CPU time. That change was dropped.

Not tried: giving the tracing thread the priority of those that hash, which might mend the case but not the storms; and beginning no optional move in a job for 3 s after a loss.

## Test
`tests/cases/starved-keeper`, which is marked as expected to fail. Beside eight jobs whose files are being hashed, a parent has not seen its 100 lost children after 14 s. Without them it takes 7 s.
