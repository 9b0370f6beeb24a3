# A parent sees its lost children late if its keeper gets little CPU time

**Fixed for keepers that hash files. Open for a home that is short of CPU time as a whole**, so nothing here mends `make check-promises` on six cores.

## How it shows
`make check-promises` [fails](long-checks.md) the rule `LossSeenInTime`. At 6753109, on six cores, 10 losses were seen late, by up to 3.1 s, where some 2,700 were timed. Each of the four storms had at least one.
Storm 3 had four. At dc0dbba it had one on the same cores. At 6753109 on eight cores it had one of another kind. Those are single runs, so it is not known whether the fixes in between have made it more frequent.

## Cause
In the records that were read, the child had ended in time, some 7 to 8 s after the fault. Its parent had several children to wait for, and took 0.3 to 1 s for each. At home,
`wait4` and each reading of a CPU clock stop for the keeper. Two such parents were followed scan by scan. They were at home, were not being moved, and were in a ptrace stop in four scans of five.

The cores were 97% busy, and twenty nodes have equal weights. So a home had about a quarter of a core for its daemon, some ten runners, and the keepers of 120 processes.
A keeper's tracing thread ran for 2 to 7% of the time, and waited for a core for 64 to 88%. Runners took a third of all CPU time, and daemons a sixth; no one function stood out.

A user could bring this about on a quiet machine too. All his keepers share one cgroup, in which the threads that hash mapped files had nice -10 and the tracing threads 0.
Each keeper has up to 16 of those for each file system, so eight jobs left a tracing thread less than a thousandth of the user's part.

## Fix
A file of more than 16 MB is hashed at nice 19 (`home/src/priority.rs`). Equal priorities would not do, since the threads that hash can be many. Smaller files, such as most libraries, keep their haste.
Niceness counts only within the user's cgroup. A keeper that could not join that would give way to every program at home, and so hashes as before.

## Cost
On a core that another thread of the same user's keepers keeps busy, a large file gets 1.5% of their time, so the move or the `mmap` that needs it is later.

## What was tried
A user's keepers together weigh as much as one runner. With nine times that weight, storm 3 had 12 late losses, and its keepers waited as long as before: the whole node was short of CPU time. That change was dropped.

Not tried: fewer stops for each wait; and beginning no optional move in a job for 3 s after a loss.

## Test
`tests/cases/starved-keeper`. Beside eight jobs whose files are being hashed, a parent had not seen its 100 lost children after 14 s. Now it takes 7 s, as without them.

`tests/cases/overloaded-home` is marked as expected to fail. Beside 200 programs that compute on home's one core, the same parent takes 11 to 14 s, or 9 s if its waits ask for no CPU time and so do not stop. Beside 64 it took 8 s.
