# The slow calls of many jobs filled their home

## How it showed
17 jobs on a home of 3 GB each wrote 64 MB at a time from eight hosts with links of 150 Mbit/s. Two keepers were killed, and their jobs with them. Before [slow calls could use free memory](two-slow-neighbours.md), the same jobs took at most 2.2 GB.

## Cause
Each job counted on all of home's free memory. A slow call takes its memory only as its bytes arrive, so every job had let its calls in before it saw those of the others.

## Fix
Home's daemon tells each job how many there are, and a job counts on an equal part (`part_of_spare_bytes` in `home/src/balancer.rs`). The calls that are in no budget then come to a tenth of the free memory for all jobs together.

## Test
`tests/cases/slow-calls-of-many-jobs`. With the fix, the 17 jobs took at most 2.6 GB in one run, and none was killed.

## Cost
On a home with many jobs, even idle ones, two slow hosts delay a third sooner. Protocol: the new field `Grant::jobs`.
