# User and system time exceeded the CPU clock after an exec away

## How it showed
`cpu_usage.c` failed now and then, by 18 µs. A program that goes from system time to user time shows milliseconds.

## Cause
At a body's end the keeper counts its latest report, and then added the difference to its final account. Both split the CPU time by an estimate, so one part can fall. The difference stopped at zero for that part, while the other rose by as much.

## Fix
The final account replaces the report.

## Test
`tests/programs/regressions/exec-adds-time.c`.

## Cost
None.
