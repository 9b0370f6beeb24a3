# A replay was given up if its host had no room for a mapped file

## How it showed
A process that had mapped 100 MB ended by SIGPWR when the only other host had a disk of 64 MB.

## Cause
The body asked to go home for that `mmap`, which the log did not have. So it was taken for a difference.

## Fix
[It begins again on another node](replay-pid-taken.md), at last at home.

## Test
`tests/cases/replay-on-small-disk`.

## Cost
None.

## Attacks
A second reader only read the fix, and found nothing.
