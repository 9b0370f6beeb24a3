# A guest whose limit was lowered from outside its job could not come home (**partly open**)

## How it showed
After `prlimit --pid` from a shell had lowered its limit on memory to about its size, a guest ended by SIGPWR at the first call that needed home.

## Cause
The limit is set on the deputy with no stop, and a return maps the process's memory there.

## Fix
If a limit is lower than when the process left, and its image would not fit, the keeper lifts it while it maps the memory, and then puts it back (`home/src/process/moving/lowered_limits.rs`). The process is then over its limit, as it would be natively.
The deputy raises a soft limit itself. For a hard one the keeper uses `CAP_SYS_RESOURCE`, and goes no higher than the limit with which the process left.

## Test
`tests/cases/soft-limit-from-shell`. `tests/cases/limited-from-shell` lowers the hard limit too, and passes where root has that capability. That was seen once, in the emulated machine of `cgroup2.sh`. It stays marked, since it fails in a container that lacks it.
Both check that the lower limit holds afterwards.

## Cost
Each departure and return reads one more small file. The keeper uses one more capability. An outsider can see the lifted limit for a moment.

## What is left
Without the capability nothing can raise a hard limit. [limited-from-outside](bug-limited-from-outside.md) has the fix for a caller inside the job, and why reserving the addresses would not do.
