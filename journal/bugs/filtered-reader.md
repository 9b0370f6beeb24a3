# A reader with a seccomp filter of its own missed the CPU time used away

## How it showed
A parent that had sandboxed itself kept its child's `/proc/PID/stat` open. It read 0.00 s for a child that had computed away for a second.

## Cause
[Such reads are shown by a filter](kept-stat-file.md), and the keeper gives none to a process that has its own, which might kill it for the attempt. It was followed call by call, but only within a budget.

## Fix
In a job that has spread, such a process is followed without a budget if it lacks the filter for opens, or keeps such a file or a signalfd for SIGCHLD open.

## Test
`tests/programs/regressions/filtered-reader.c`.

## Cost
Some 70 µs for each call of such a process. That includes every process that sandboxed itself before its job first spread, whatever it reads.

## Attacks
A parent opened its child's `stat`, sandboxed itself, and read the file from three new threads. The time never fell, and with the child away it reached the native figure.
