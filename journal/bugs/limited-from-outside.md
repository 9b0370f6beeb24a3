# A guest whose limit another process had lowered could not come home

## How it showed
A parent set its child's `RLIMIT_AS` to less than the child had. The child was away, and ended by SIGPWR at the first call that needed home.

## Cause
A return maps the process's memory into its deputy, which the limit forbids. Lifting a hard limit takes `CAP_SYS_RESOURCE`.

## Fix
The keeper already stopped each `prlimit` for another process. If the new limit leaves no room for the deputy, it now brings that process home first, where it stays until its next exec.

## Test
`tests/programs/regressions/limited-from-outside.c`.

## Cost
Such a call asks the host for the size of its target.

## What is left
A process outside the job is not traced, so `prlimit --pid` from a shell needs [another fix](limited-from-shell.md).
The limit is set on the deputy with no stop, and only `CAP_SYS_RESOURCE` could raise it again.
Keeping the guest's addresses reserved in its deputy would not be enough: Linux refuses even a mapping that only replaces another while a process is over its limit,
so the deputy would have to follow each of the body's allocations as it is made.

## Attacks
A second reader only read this fix, and found nothing.
