# A zombie's `stat` left out the time that it had spent away

## How it showed
A parent that watched `/proc/PID/stat` saw its child's CPU time fall to nearly 0 when the child ended.

## Cause
The file was amended from the process's record, which goes when the process ends.

## Fix
For a zombie it is amended from the account that the parent has been handed.

## Test
`tests/programs/regressions/zombie-cpu-time.c`.

## Cost
The keeper reads one more small file for each such read that it sees.

## What is left
Nothing. [A zombie whose parent is outside the job](first-zombie-time.md) and [the other files](kept-stat-file.md) were mended later.
