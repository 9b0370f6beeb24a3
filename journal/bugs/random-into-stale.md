# `getrandom` came up short at the edge of a stale mapping

## How it showed
While a guest was on its way home because a mapped file had changed, a call whose buffer began before that mapping and ended in it gave only the bytes before it.

## Cause
The mapping is [covered with guard regions](recalled-writer.md) meanwhile, and the filter that keeps calls from those looked only at the start of this buffer.

## Fix
The filter that stops an `madvise` for any part of its range does the same for `getrandom`, which then waits for the end of the move.

## Test
The way `random` of `tests/cases/written-during-return`.

## Cost
In a body with patched calls or a stale mapping, each `getrandom` runs some twenty instructions of that filter.

## Attacks
Calls with buffers in each read-only mapping of the C library, and of 8 MB at odd addresses, gave the native results away, shuffled and under `--recover`.

## Second reading of the test
`written-during-return` keeps its five ways as they were, and adds one. That one fails at a224000.
