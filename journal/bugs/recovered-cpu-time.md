# `/proc/PID/stat` fell to the deputy's time while a host was silent

## How it showed
A parent that watched its child's CPU time saw it drop to almost nothing when the child's host crashed, and return after the recovery.

## Cause
When the host did not answer, the reader was given the home kernel's text.

## Fix
Other processes are then shown the counters of [home's account](exec-cpu-clock.md). The keeper remembers the most that it has shown of each process and thread, and never shows less.

## Test
`tests/cases/recovered-cpu-time`.

## Cost
None.

## Attacks
A second reader only read it and ran its test.
