# A guest whose limit was lowered from outside its job could not come home (**partly open**)

Why there is no cure without the capability is in [cause-limits-of-two-kernels](../cause-limits-of-two-kernels.md).

## How it showed
After `prlimit --pid` from a shell had lowered its limit on memory to about its size, a guest ended by SIGPWR at the first call that needed home.

## Cause
The limit is set on the deputy with no stop, and a return maps the process's memory there.

## Fix
If a limit is lower than when the process left, and its image would not fit, the keeper lifts it while it maps the memory, and then puts it back (`home/src/process/moving/lowered_limits.rs`). The process is then over its limit, as it would be natively.
The deputy raises a soft limit itself. For a hard one the keeper uses `CAP_SYS_RESOURCE`, and goes no higher than the limit with which the process left, or that it has set itself since.

## Test
`tests/cases/soft-limit-from-shell`. `tests/cases/limited-from-shell` lowers the hard limit too, and passes where root has that capability. That was seen once, in the emulated machine of `cgroup2.sh`. It stays marked, since it fails in a container that lacks it.
Both check that the lower limit holds afterwards.

## Cost
Each departure and return reads one more small file. The keeper uses one more capability. An outsider can see the lifted limit for a moment.

## What is left
Without the capability nothing can raise a hard limit. [limited-from-outside](limited-from-outside.md) has the fix for a caller inside the job, and why reserving the addresses would not do.

Two ways to do without it were tried in a small program, on Linux 7.3. Both get 64 MB mapped under a hard limit of 32 MB, and neither was built into roam:

| way | why not |
|---|---|
| Each deputy keeps a vast mapping without access. A return carves its memory out of that with `mremap` and `mprotect`, which a process may do while it is over its limit | The deputy is then over any limit that is set, however generous, so it can map neither a file nor its own scratch memory. Its stack cannot be grown back. Under a lowered limit on data, the `mprotect` fails |
| Each deputy has a companion that shares its memory, but has limits of its own, and makes the mappings | That must exist before the limit is lowered, so every guest would have a further process. The user could also have it run any code, and so keep the old hard limit, as in the attack below |

## Attacks
A second reader found that a job could keep the lifted hard limit. It was put back only if nobody had changed it meanwhile, by a call of the deputy, and not at all if lifting the other limit failed. And a process that had lowered its own
hard limit on data while away had it lifted at its return. So a second process of the user's that set any soft limit at that moment gave the first its old hard limit back. In the emulated machine, a limit of 32 MB became none in both ways, and now stays.

Now a limit that a process sets itself is never lifted. The keeper itself takes a hard limit back, on every path, and a limit that was set meanwhile holds only up to it (`a_limit_that_is_set_during_a_lift_keeps_no_part_of_it`).

Another process of the user's can write to a deputy's memory, and might so have it fork while a limit that was lowered from outside is lifted. That was not tried. The child would have no more than the process had when it left.

`limited-from-shell.c` only gained a check, and is as strict as before.
