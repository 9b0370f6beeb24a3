# `MADV_POPULATE_READ` failed during a return

## How it showed
A large guest that was coming home for a changed file got EFAULT when it read that mapping in by `madvise`.

## Cause
The call ran natively in the body, and met the [guard region](recalled-parent.md) that covers the old contents.

## Fix
It now goes to the runner, which lets it run unless its range is covered. Then the thread waits for the end of the move.

## Test
`tests/cases/stale-on-the-way`.

## Cost
A trip to the runner for each such call.
