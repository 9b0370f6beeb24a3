# A guest cannot come home to a roomy tmpfs that has filled

Found by a model trying to break the fix of [return-to-full-tmpfs](return-to-full-tmpfs.md).

## How it showed
The same program on a tmpfs of 1,200 MB ends by SIGPWR: it "had to come home [...] and could not: Input/output error". It is right natively, at home, and away while there is room.

## Cause
`grows_by_faults` keeps a process at home only if room is short when its file is copied.

## Test
`tests/cases/return-to-filled-tmpfs`. Open.
