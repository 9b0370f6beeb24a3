# A restored first machine gives out a name although a member that is up has met its holder

Found by a model that was trying to break [the fix for taken names](name-twice-after-restore.md).

## How it shows
A machine joins after the backup, while most members are off. It is off itself when the first machine is restored. Of nine other members that are then up, one has met it.
A newcomer got its name at the 1st, 6th and 10th try, in three runs. With seven up, all 30 tries were refused. The administrators' manual promises a refusal in both cases.

## Cause
`Daemon::admit` asks only the seven members that it has drawn as the newcomer's seeds.

## Fix
It also asks each member that is up and has not answered since the daemon started, and remembers the names.
Asking all at each join was rejected: 600 handshakes would hold the daemon's one thread for every newcomer. Now only the first join after a start pays that.

## Test
`tests/cases/name-twice-among-many`. Before the fix it passed only with `CONTROL=1`.
