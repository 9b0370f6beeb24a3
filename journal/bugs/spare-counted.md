# A guest could notice its spare thread

## How it showed
Beside a file server, `/proc/self/task` had a link too many, and `getpriority` of the process group ignored a `nice`.

## Cause
Only reads of `/proc` and listings of that folder allowed for the [spare thread](hung-server-loss.md), which keeps the priority that it was born with.

## Fix
The thread ends before a `stat` of a path that ends in `self/task` or `PID/task`. All those of the job end before a guest asks for the priority or I/O priority of a group or a user.

## Test
`tests/cases/spare-counted`.

## Cost
A guest's `stat` has its path looked at once more.
