# An instruction on shared memory gives a wrong value

Found by a model that looked elsewhere for the mistake of [waiter-at-filter-stop](waiter-at-filter-stop.md).

## How it showed
A guest's first thread added 1 to a shared counter, while another thread set a limit on memory. One addition returned 1 where the counter held 5 or more, and the process went on. That took no fault, in 3 runs of 3 at b1890f55.

## Cause
Home does the memory operation, and the thread then runs the instruction on a copy, by a single step. While the thread waits for home, the runner may use it for a script:
for a new limit, a patch, or a move to the disk. A script ends in a seccomp stop. A step from there traps at the exit of the skipped call, before any instruction.
The runner took that trap for the end of the instruction, and skipped it, so its register and flags kept their old values.

## Fix
`run_on_copy` steps until the thread has left the instruction. That costs one more reading of the registers.

## Test
`tests/programs/regressions/atomic-beside-script.c`.
