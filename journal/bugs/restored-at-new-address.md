# A first machine that was restored at a new address never met its cluster

Found by a model testing the operator's tools.

## How it showed
On the replacement, `roam doctor` passed and `roam revoke` succeeded. The revoked node went on taking guests.

## Cause
The members' addresses were in `/var/lib/roam`, which is not backed up. Having them would not have been enough: a node without `peers` calls itself 127.0.0.1 until somebody calls it, and the answers went there. `roam doctor` minded loneliness only if there were `peers`.

## Fix
The first machine keeps a copy of its roster in `/etc/roam` (`daemon/src/roster.rs`). A caller that does not know its address is answered at the datagram's source. A node greets missing members of its roster even while it hears others, so that a replacement
and its first newcomer do not stay an island. `roam doctor` fails on a first machine that has members and hears none. For `roam revoke`, see [revoked-after-restore](revoked-after-restore.md).

Putting the addresses in `seeds` was rejected. The first machine would then take its address from its routes, which is wrong behind a translation.

## Tests
`tests/cases/restored-at-new-address`. `administration::restoring::the_first_machine_is_replaced...` runs the commands of the administrators' page.

## Cost
`roam doctor` also fails on the first machine when all the others are merely off. A backup made by an earlier version has no addresses, so its replacement needs `peers`.
