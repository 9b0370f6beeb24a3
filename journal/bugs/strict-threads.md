# Only one thread of a process could enter seccomp's strict mode

## How it showed
A second thread got EINVAL, and so did the children of the others.

## Cause
[The stand-in](strict-seccomp.md) is refused to a process with a filter of its own, as the real mode is. A request for strict mode counted as one for a filter.

## Fix
The keeper tells the two apart.

## Test
`tests/programs/regressions/strict-threads.c`.

## Cost
None.
