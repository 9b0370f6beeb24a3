# One process's many files made all others unrecoverable

## How it showed
After a job had mapped 4,096 files, every lost process ended by SIGPWR.

## Cause
Home then forgot all the files that it had named, including those that logs needed.

## Fix
[Each log pins its own files](bug-deleted-scratch.md).

## Test
`tests/cases/replay-after-many-maps`.

## Cost
None.

## Attacks
See [deleted-scratch](bug-deleted-scratch.md).
