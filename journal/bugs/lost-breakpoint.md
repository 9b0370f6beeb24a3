# A breakpoint instruction raised no SIGTRAP

## How it showed
Away, with a timer ticking, some `int3` instructions ran no handler.

## Cause
The runner's interrupt is reported before a pending signal. The thread was parked after the instruction, and its SIGTRAP was dropped by the next delivery or move.

## Fix
A thread that is interrupted with such a SIGTRAP pending is let stop for it, and is then wound back to before the instruction.

## Test
`tests/programs/regressions/lost-breakpoint.c`.

## Cost
One byte of code is read when a thread is parked outside a call.

## Attacks
Only read, and its case run again. Nothing was found.
