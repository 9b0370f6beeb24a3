# A job that keeps reserving home's memory holds another's large processes

**Open.**

## How it shows
One user's job maps 2 GB again and again, and touches none of it. Another's process, which allocates 100 MB, is held for 10 s beside an idle core and free memory.

## Cause
An allocation of over 16 MB [waits for those that other jobs have made before it](bug-jobs-fill-home.md), and a fresh one counts in full.

## Why it is not mended
Until it has run for a moment, such a job looks like one that is about to fill its memory, and letting both run can get one killed. The wait is bounded, at 10 s for each process, and ends sooner if a host has room.

## Test
`tests/cases/endless-reserver`, which is expected to fail.
