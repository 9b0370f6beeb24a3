# A crash killed a child that another thread was spawning

## How it showed
A model testing the core found that the child died of its parent's SIGSEGV, away from home.

## Cause
`end_by_signal` dealt a signal for the process to every group of threads in its record. That is right only for a loss, in which the child's memory is gone too.

## Fix
Only a loss takes the vfork child along. The same goes for the other signals that are dealt in that way: one that is found during a move, and one that a write would have overtaken.

## Test
`tests/cases/crash-kills-spawned`, which fails at b1890f55.

## Cost
None.
