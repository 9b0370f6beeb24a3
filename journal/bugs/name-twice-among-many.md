# A restored first machine gives out a name although a member that is up has met its holder

Found by a model that was trying to break [the fix for taken names](name-twice-after-restore.md). Still open; no fix has been tried.

## How it shows
A machine joins after the backup, while most members are off. It is off itself when the first machine is restored. Of nine other members that are then up, one has met it.
A newcomer got its name at the 1st, 6th and 10th try, in three runs. With seven up, all 30 tries were refused. The administrators' manual promises a refusal in both cases.

## Cause
`Daemon::admit` asks only the seven members that it has drawn as the newcomer's seeds.

## Test
`tests/cases/name-twice-among-many`, which is expected to fail. It passes with `CONTROL=1`.
