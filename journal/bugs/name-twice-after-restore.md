# A restored first machine can give out the name of a member that is off

Found by a model mending [revoked-after-restore](revoked-after-restore.md). Still open.

## How it showed
A machine joined after the backup, and was off when the first machine was restored. Another then joined under its name.

## Cause
Only the first machine has a record of who holds which name. It gets one back when it meets the holder. The other members know the names that they have met, but those lists are not signed, and can hold names of an earlier cluster.

## Test
`tests/cases/name-twice-after-restore`, which is expected to fail. It passes with `CONTROL=1`.
