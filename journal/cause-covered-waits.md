# `roam why --job` blamed waits that cost nothing

## How it showed
For eight workers on four nodes with 0.7 of a core, which got 2.3 cores, it [said](outside-check.md) `round-trips`. With no calls at all they could have had 2.8.

## Cause
Every other cause is worth only the cores that its removal would fill. Waits for home were added up as they were. But where two guests share a core, one computes while the other waits.

## Fix
Waits count for no more than the CPU time that the job's grants on hosts leave unused, and the cluster's idle cores. The rest counts as a lack of cores.
The cause was found by reading, and the test is a unit test in `commands/verdict.rs`. The throttled lab was not run again.
