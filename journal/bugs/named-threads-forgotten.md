# Signals went to wrong threads once the table of names had been full

## How it showed
A model checking roam's assumptions saw over 2,000 of 12,000 signals go astray, after thousands of threads had been named by `kill`.

## Cause
The counts of signals that were named and that were taken had separate keys in an LRU map. If the kernel dropped only the second, the thread seemed to be owed all its old signals.

## Fix
The keeper has the second count in its own memory. The kernel's count starts at a random origin, so one that was dropped and made anew is not compared with the old. One key for both counts was rejected, since the keeper and the BPF program would race to update it.

## Test
`tests/cases/named-threads-forgotten`, which fails at b1890f55.

## Cost
Up to 8,192 entries in the keeper. A name is still forgotten if 4,096 newer ones come before its signal is taken.
