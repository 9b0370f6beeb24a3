# One process's many files made all others unrecoverable

## How it showed
After a job had mapped 4,096 files, every lost process ended by SIGPWR.

## Cause
Home then forgot all the files that it had named, including those that logs needed.

## Fix
[Each log pins its own files](deleted-scratch.md).

## Test
`tests/cases/replay-after-many-maps`.

## Cost
None.

## Attacks
The case needed most of the 45 s that it allows for its mappings, so it could fail on a busy machine. A host read its whole cache folder for each file that it fetched. It now does so once
for 256 kB of small files, by which each runner may pass the limits on that folder. See also [deleted-scratch](deleted-scratch.md).
