# A large parent that had to come home saw its lost child late

## How it showed
A parent of 400 MB, one of whose mapped files had been written to, was frozen for all of its return: 17 s at 200 Mbit/s.

## Cause
Its body has a copy of the old contents, and must not read that after any news from home. So it was not let run at all.

## Fix
The stale mappings are covered with guard regions, and the process is then copied while it runs (`host/src/body/moves/stale.rs`). A thread that touches one, or names one in a call, waits for the end of the move.
Guards were chosen over `mprotect` because the program can undo that without the runner's knowledge. Letting the process run with its stale copy would have been a wrong answer.

The process is still frozen if such a mapping is writable or executable, or has pages of its own, or if the host's Linux is older than 6.15 (`tests/cases/recalled-writer`).

## Test
`tests/cases/recalled-parent`. `tests/cases/stale-during-return` checks that the old contents are never seen.

## Cost
`Order::Precopy` has a new field, and the stub's gate may install and remove guard regions.
