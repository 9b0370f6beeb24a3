# A parent sees its lost children late if its keeper gets little CPU time

[A later cause](../cause-turns-before-a-parent.md) has been mended since.

**Mended in part.** Four causes have been found: keepers that hash files, and on a machine that is short of CPU time as a whole, a starved keeper, a starved parent at home, and one away.

## How it shows
`make check-promises` [failed](../long-checks.md) the rule `LossSeenInTime`. At 6753109, on six cores, 10 losses were seen late, by up to 3.1 s, where some 2,700 were timed. Each of the four storms had at least one.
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

The rest lasts from a loss until the lost processes have been reaped, and for 4 s after the latest loss at most (`home/src/losses.rs`):

- **The tracing thread has nice -10**, and so comes before those of its user's other jobs. `--shuffle` begins no move in that job.
- **A parent at home is lent ten steps of niceness**, once it has waited 0.2 s for a core (`home/src/process/stops/reaping.rs`). Beside 200 programs each of its waits took 50 ms, since it gets a 200th of the core and its stops use CPU time of its own.
  The loan lasts from a stop in a wait to the next stop, which comes before any other call. So the parent cannot see it, and no child inherits it. A parent with several threads gets none, since they could.
- **A parent that is away has its host's guests [lifted](stuck-guest.md)**, once it is seen to be starved (`host/src/body/reaping.rs`). Guests yield to everything, and so also to the jobs of a host that is itself a busy home.
  With only the first two in place, storm 3 had one late loss. Its parent was a guest on another home and took 0.6 s for each child, and 0.1 s after it had been moved.

## Cost
On a core that another thread of the same user's keepers keeps busy, a large file gets 1.5% of their time, so the move or the `mmap` that needs it is later.

On an overloaded home, other processes can see a parent's lent niceness, as in `ps`, and it may compute with that until its next call. A busy owner gives up to 4 s of an ordinary share for each loss, out of the ration that slow steps have.
Protocol: the new order `Reaping`.

## What was tried
A user's keepers together weigh as much as one runner. With nine times that weight, storm 3 had 12 late losses, and its keepers waited as long as before: the whole node was short of CPU time. That change was dropped.

A time slice of 0.1 ms for the parent, which nobody but `sched_getattr` would see, brought `overloaded-home` from 13.0 s only to 12.4 s, and to 11.3 s if the children had it too. The parent is short of its share, and not of prompt wake-ups.

A wait cannot do with fewer stops. A filter cannot be taken off, which makes one. The CPU time that the kernel writes has to be corrected, or the argument put back, which makes the other.

## What remains
`make check-promises` [still fails](../long-checks.md) on six cores, with 4 late losses in 3,167 where it had 10. They were late by up to 1.5 s from the fault's start, where it was 3.1 s.
Each of the three parents was away, had five to ten ended children before it, and took 0.15 to 0.7 s for each, which is several round trips between starved nodes. One came home meanwhile, and reaped its next six in 10 ms.
So bringing such a parent home at once is the likeliest cure. It has not been tried.
`tests/cases/slow-reaper` was expected to fail until ab1195a1: beside 200 programs at home, a parent that is away takes 13 s or more to see 160 lost children. There it is the deputy that waits for a core, since it is lent nothing.

## Test
`tests/cases/starved-keeper`. Beside eight jobs whose files are being hashed, a parent had not seen its 100 lost children after 14 s. Now it takes 7 s, as without them.

`tests/cases/overloaded-home`. Beside 200 programs that compute on home's one core, the same parent took 11 to 14 s, and now takes 8 s.

`tests/cases/starved-parent`. Away, beside an owner's two programs, a parent had not seen its 40 lost children after 13 s, and now takes 8 s. The keeper's priority has no test but `make check-promises`.

## Attacks
Seven parents lost twelve children each beside 100 programs, and five were seen from outside to be lent niceness. Between their waits those five read their niceness in a SIGCHLD handler, in a new child, in a new thread and after an `exec`, or computed for ever with no call.
None read a wrong value, and all had their own again afterwards. So had the keepers. A parent that sets its own niceness meanwhile was one of the two that got no loan, so that was not tested.
