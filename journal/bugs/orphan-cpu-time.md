# A subreaper was not told of the time that its orphans had spent away

## How it showed
`wait4` and `RUSAGE_CHILDREN` gave nearly 0 for an adopted process that had computed away.

## Cause
A dead process's account went to the parent that it had had at birth, and was dropped if that had ended.

## Fix
When a process ends in a job that has a subreaper, the keeper asks the kernel who has adopted each of its children. Their accounts go there.

## Test
`tests/programs/regressions/orphan-cpu-time.c`.

## Cost
In such a job, each death walks the list of processes.

## What is left
The account of a child that ends before its parent, or at the same moment, and is then adopted as a zombie, was [mended later](adopted-zombie-time.md).
