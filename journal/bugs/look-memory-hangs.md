# The memory that is kept for waking parents could hang a job that fits

## How it showed
24 pinned parents each took 36 MB on a home of 1 GB, and then waited for each other. The job used to end within 10 s. Since [woken-parents-fill-home](woken-parents-fill-home.md), 18 of them were
held for good in about half of the runs, with 200 MB of home free.

## Cause
The 8 MB that are kept for each held parent were kept from the parents themselves, however long nothing ran.

## Fix
Once parents have been held for memory and nothing of the job has computed for 20 s, the job gets that memory, until none of its parents is busy or held (`Site::waive_look_bytes`).
That is longer than it takes to notice a lost host, so a crash does not cause this.

Earlier tries went by the job's stall or by home being full, and left the hang in some runs. Each pinned process is offered to an idle host every 15 s. Such a try counts as activity,
and nothing was kept for the parent meanwhile. Now it is, since a parent that is ordered to move can be woken too.

## Test
`parents_that_wait_for_each_other_get_the_memory_that_is_kept_for_their_waking` in `crates/sched/tests/full_home.rs`.

## Cost
Such a job can still stand for 20 s or more: twelve runs took 4 to 44 s. One that does not fit even then is no longer protected if all of its parents wake for lost children.
