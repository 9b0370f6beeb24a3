# A subreaper was not told of the time away of a zombie whose parent had a seccomp filter

## How it showed
`wait4` gave next to no CPU time for an adopted zombie that had computed away, if the subreaper reaped it at once.

## Cause
The keeper [sees a parent's waits by a filter](adopted-zombie-time.md), which a parent with its own cannot be given. A zombie that had gone by that parent's end counted as reaped by it.

## Fix
In a job that has spread and has a subreaper, such a parent is followed call by call, which shows its waits too.

## Test
`tests/programs/regressions/filtered-parent-time.c`.

## Cost
Two stops for each call of such a process, but only if it took on its filter after the job had spread and before the job had a subreaper. One that did so earlier [was followed already](filtered-reader.md), and one that does so later has the keeper's filter.

## Attacks
No second reader has tried this fix.
