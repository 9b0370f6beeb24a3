# A restored first machine can give out the name of a member that is off

Found by a model mending [revoked-after-restore](revoked-after-restore.md).

## How it showed
A machine joined after the backup, and was off when the first machine was restored. Another then joined under its name.

## Cause
Only the first machine has a record of who holds which name. It gets one back when it meets the holder. The other members know the names that they have met, but those lists are not signed, and can hold names of an earlier cluster.

## Fix
Before it admits a machine, the first one compares charters with up to seven members that are up, as `roam revoke` does with all. A name that one of them has met is taken, unless it has been revoked.
An outdated list can thus only refuse a name, and the message's `roam revoke` frees it. A member that has just gone down delays a join by 1.5 s.

## What remains
The name is still given out if none of those members has met its holder, or if an earlier holder was revoked. `tests/cases/name-twice-with-no-witness` shows the first, and is expected to fail.

## Test
`tests/cases/name-twice-after-restore`.
