# A guest's memory is under its host's kernel, and its limits under home's

Four known differences come from this. One is narrowed here, and three stay.

## A limit that is set from outside the job
`prlimit --pid` from a shell changes the deputy, with no stop and no event. The body heard of it only at its next move, which may never come. Nor was a new limit on CPU time noticed, if the process had left without one.

The keeper now looks at a guest's limits every 2 s (`home/src/process/cpu_limit.rs`, `tests/cases/limit-reaches-guest`). That is one small file for each look; the cost was not measured.
Within those 2 s a guest can still allocate beyond the new limit. To be exact, home would have to read the limits before every message to a host, which is the path of every call.

## A hard limit that is lowered below what the guest has
`tests/cases/limited-from-shell` passes where root has `CAP_SYS_RESOURCE`, as the packaged daemon does. Without it there is no cure:

1. A return must end with the guest's mappings in the deputy's address space, since only an exec gives a process another.
2. Every way to add to an address space goes through `may_expand_vm`, which compares its whole size with the limit of the *calling* process, even where a mapping only replaces another.
3. The deputy, and whatever it makes from then on, has the lowered limit, which only that capability raises.
4. So the caller must be another process. One that shares the memory must exist beforehand, for every guest, and the user could have it run any code under the old hard limit ([tried](bugs/limited-from-shell.md#what-is-left)).
   One that does not share it can only grow a stack, through `/proc/PID/mem`. Such a mapping grows down for good, so a fault below it would no longer be one.
5. The process cannot come home before the call, which nothing announces. And the call cannot be refused, since the deputy must have the user's IDs.

## Lower limits of home's kernel
A guest can pass a lower `max_map_count` at home, or with many allocations home's strict overcommit. It then has memory that it would have been refused, and cannot come back while it does.
The host's kernel has neither limit for a single process. So the runner would have to stop every `mmap`, `munmap`, `mprotect` and `madvise` and count, and for overcommit ask home each time.
That could be built, but would slow every guest of a pool whose distributions differ in that setting, as Debian's and Fedora's do. It was not.

## A body's own mappings
The stub takes a few of the host's `max_map_count`. Where that equals home's, a guest is refused its last few mappings. Catching that takes the same stops, on every host, for programs that are within ten of 65,530 mappings. It was not built.

## Second reading
By reading. **The argument for the lowered hard limit holds, but step 2 overstates.** `mremap` and `mprotect` can carve anonymous memory out of a reserve without that check, [as was tried](bugs/limited-from-shell.md#what-is-left).
They cannot make a mapping of a file, so a guest that has mapped one while away still cannot return. A deputy could hold each such mapping from the start, but its own size would then count against the limit that the guest is under.

The other three are not impossible, as is said above. They are open wrong answers, within 2 s of a `prlimit` or at the edge of a kernel's limit.

`tests/cases/slow/mappings-pass-home` shows what is still open: a guest with more mappings than home allows ends by SIGPWR when it needs home.
