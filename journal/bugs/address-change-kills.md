# A change of address lost the processes on a node, or away from it

Found in trials on emulated desktops ([journal](../desktops.md)).

## How it showed
A host got a new address. Seven seconds later its guest ended by SIGPWR, though both machines were up and `roam nodes` had the new address.

## Cause
A link was tied to its connection, unless its job had `--recover`. Even then it was dialled at the old address, since a keeper learnt of addresses only with a grant.

## Fix
- Every link keeps its unacknowledged bytes, so it can [go on over a new connection](../rejoining.md).
- While a host is silent, the keeper asks its daemon for that host's address, and gives up a dial to an older one. Hosts that are named as feeders get their latest address too.
- Without `--recover` it dials only if the host's address has changed, or its own is gone. Other silences and errors end a link as before.
- A daemon looks at its address twice a second, and tells its guests' homes at once. Gossip alone could take longer than the lease in a large cluster.

## Test
`tests/cases/address-change-kills` and `addresses-change-under-load`. The first could never have passed as it was: the lab has no ARP, so its host lost its route and its new address led nowhere.
It now tells the switch too. It still fails without the fix.

## Cost, and what is left
Each byte on a link is copied once more, and kept until the next renewal, up to 5 MB in each direction. That was not timed.
A node that has no address for more than about 4 s is as good as cut off. Chunks of input are still asked of a host's old address, and come from elsewhere when that fails.
