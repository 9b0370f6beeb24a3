# Write-protecting a signal stack ended a process by SIGPWR

## How it showed
One thread kept write-protecting another's signal stack, as a garbage collector may. Away, the process was given up.

## Cause
The runner corrects a frame after the host's kernel has pushed it, and that write failed if the stack had been protected in between.

## Fix
The write is then forced. Natively the frame would have been whole before the protection came.

## Test
`tests/programs/regressions/guarded-signal-stack.c`.

## Cost
None.

## Attacks
Only read, and its case run again. Nothing was found.
