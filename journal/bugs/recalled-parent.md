# A large parent that had to come home saw its lost child late

## How it showed
A parent of 400 MB, one of whose mapped files had been written to, was frozen for all of its return: 17 s at 200 Mbit/s.

## Cause
Its body has a copy of the old contents, and must not read that after any news from home. So it was not let run at all.

## Fix
The stale mappings are covered with guard regions, and the process is then copied while it runs (`host/src/body/moves/stale.rs`). A thread that touches one, or names one in a call, waits for the end of the move.
Guards were chosen over `mprotect` because the program can undo that without the runner's knowledge. Letting the process run with its stale copy would have been a wrong answer.

The process is still frozen if the host's Linux is older than 6.15. Mappings that are writable or executable were [covered later](recalled-writer.md).

## Test
`tests/cases/recalled-parent`. `tests/cases/stale-during-return` checks that the old contents are never seen.

## Cost
`Order::Precopy` has a new field, and the stub's gate may install and remove guard regions.

## Attacks
A second file that changes on the way is seen. `MADV_POPULATE_READ` met the guards ([mended](stale-on-the-way.md)). These were only read:
- A failed return leaves the body paused or still covered, and forks wait for the end of the move, so no child inherits a guard.
- A return for a call did not cover a file that changed in the same moment, and could let the body run for a round trip. Now every long return does.
- A private futex wait without a timeout, on a word of the read-only mapping itself, gave EFAULT during the return ([mended](stale-futex.md)).

A second reader has checked the filter's unit test. It allows just these two kinds of advice more, and only at the gate. A guest that jumps there can make only its own memory fault, as it can with `munmap`,
and the page tables are charged to its cgroup. `stale-during-return` also passes on the code before this fix, which never let the process run.
