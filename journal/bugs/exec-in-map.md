# An exec was killed because another thread had just mapped a file

## How it showed
Away, a threaded program that exec'd sometimes ended by SIGKILL.

## Cause
The keeper looked for the new mapping in a thread that the exec had ended, and took its absence for a fault of the process.

## Fix
Any failure to answer a call counts as that thread's death if it is dying, or if another thread's exec has taken its ID.

## Test
`tests/programs/regressions/exec-in-map.c`.

## Cost
None.

## Attacks
Only read, and its case run again. Nothing was found.
