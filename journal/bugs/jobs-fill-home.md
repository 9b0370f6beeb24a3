# Jobs that filled their home together were killed

## How it showed
Three jobs took 500 MB each at one instant on a home of 1 GB, beside an idle host. The kernel killed one.

## Cause
Each job granted its own allocations and knew nothing of the others'. Each also had a single worker, which was let into home's last memory at once.

## Fix
A job tells its daemon at once of allocations that are an eighth or more of what is left. The answer says what other jobs have allocated before it, and the job's processes are held
unless they fit beside that. After 10 s they no longer wait for other jobs, so nobody can keep them waiting by reserving memory. The last memory is used [only after a wait](own-job-kills-guest.md).

## Test
`tests/cases/jobs-fill-home`.

On cgroup v2, in an emulated machine and with longer time limits, it passed its one round.

## Cost
A claim for each such allocation.

## What is left
The process runs until the answer comes, so this rests on the daemon answering before home is full.

## Attacks
By reading only. A job that keeps reserving all of home's memory can hold each process of another job once, for up to 10 s, unless a host takes it. That would have hit every short command with
an `mmap` of 2 MB, so allocations of up to 16 MB no longer wait for other jobs (a unit test in `pledge.rs`). Larger ones still pay that price.
