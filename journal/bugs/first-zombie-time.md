# The `stat` of a zombie whose parent is outside the job lacked the time away

## How it showed
A job's first process computed away and ended. Until it was reaped, its children read nearly no CPU time in its `/proc/PID/stat`.

## Cause
A zombie's files were [amended from the account that its parent had been handed](zombie-cpu-time.md), and the keeper has no record of a parent outside the job.

## Fix
The job keeps the accounts of such zombies itself, including those that a parent leaves behind (`Zombies` in `home/src/record/children.rs`). Each is known by its PID and its time of birth, so another process with that PID is not taken for it.

## Test
`tests/cases/first-zombie-time`.

## Cost
One more small file is read at the end of a process whose parent is outside the job.
