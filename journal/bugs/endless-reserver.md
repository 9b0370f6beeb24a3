# A job that keeps reserving home's memory holds another's large processes

## How it shows
One user's job maps 2 GB again and again, and touches none of it. Another's process, which allocates 100 MB, is held for 10 s beside an idle core and free memory.

## Cause
An allocation of over 16 MB [waits for those that other jobs have made before it](jobs-fill-home.md), and a fresh one counts in full.

## Fix
A process that has had such allocations without a break for 0.5 s of CPU time, and has not grown by 16 MB in that time, is only reserving. Its job no longer tells the node of them (`Pledge::reserved_bytes`), until the process grows.
Within the job they count as before, so the process is still sampled as one that may fill home.

## Test
`tests/cases/endless-reserver`, and `other_jobs_stop_waiting_for_a_process_that_only_reserves_and_wait_again_when_it_grows` in `crates/sched`.

## Cost
If such a process then fills its memory, other jobs hear of that only from its samples, as they do for memory that is touched long after it was allocated.

## Tried against the fix
A second engineer started two users' jobs at once on a home of 1 GB with hosts. Each only reserved for a second, and then filled 600 MB. In two runs, all ended well.

## On cgroup v2
In an emulated machine, the case passed its one run.
