# The `stat` of a zombie whose parent is outside the job lacks the time away

**Open.**

## How it shows
A job's first process computes away and ends. Until it is reaped, its children read nearly no CPU time in its `/proc/PID/stat`.

## Cause
A zombie's files are [amended from the account that its parent has been handed](bug-zombie-cpu-time.md), and the keeper has no record of a parent outside the job.

## Why it is not mended
The job would need an account of its own for such zombies. It would also have to notice that one has been reaped, and its PID given to a process that the keeper never sees. That has not been built.

## Test
`tests/cases/first-zombie-time`, which is expected to fail.
