# A child had a mapping that its deputy lacked

## How it showed
A process forked while another of its threads unmapped a file. The child could never come home.

## Cause
The deputy had made the `munmap` before the fork, but the body got its answer after it.

## Fix
A fork stays in the inbox while another thread has a call that changes mappings, and later such calls stay behind the fork (`serving/forks.rs`).

## Test
`tests/programs/regressions/unmap-and-fork.c`.

## Cost
Such calls wait for each other, as they do natively for the lock on the mappings.

## Attacks
Python forked children that came home, while three threads mapped and unmapped a file under a timer of 3 ms. It gave native results away and under `--shuffle`.
