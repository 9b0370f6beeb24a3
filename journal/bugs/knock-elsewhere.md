# A member could have a host knock at other addresses

## How it showed
Root on two members gave one of them the address and port of a service that only a third node could reach, and moved a process from the third to it. The third connected to the service, and `roam move` said how that had failed.
The third's daemon connected too, for any listing or claim, since gossip had given it the address.

## Cause
Each member says at which address it is, and a host sends pages to the address that home names. Only [the loopback was refused](loopback-scan.md).

## Fix
An address is proved without a connection, as QUIC proves a path (`net/src/proof.rs`). A datagram with a random number is sent there, and a daemon sends back its keyed hash. A member that has not received the number cannot forge that.
The socket is not connected, so an open port, a closed one and a machine that is not there all give the same error after 8 s.

- **A runner** proves each address before its first connection to it.
- **A daemon** takes no address from gossip, or from a datagram's source, whose port is not its own, until it has proved it. Keepers and `roam doctor` get their addresses from the daemon.
- **The call back for `roam doctor`** is always proved first, since the asker can time it.

A member can still have a node send that datagram anywhere, and have a daemon connect to roam's own port at any address. It chooses none of the bytes, and is told no outcome.

## Test
`tests/cases/knock-elsewhere`, which now also has the host's daemon ask all members for their jobs.

## Cost
A round trip more for a runner's first transfer to each node. That needs UDP between the two, from a port between 288 and 307 if one is free, so that the filter for floods lets it pass.
If the other node's daemon is down, the transfer fails after 8 s, where it was refused at once. A node with another port than its peers joins a round of gossip later, and not at all if they run an earlier version.

## Attacks
Moves from host to host succeeded 5 times in 5 when 80% of the datagrams between the two were lost, and 5 in 5 while the receiving daemon was reloaded. With all datagrams lost, the move is refused after 8 s, and the process goes on where it is.
A firewall that keeps no state and passes only datagrams for roam's port has that effect, so [the administrators' guide](../../docs/administrators.md) now names the ports of the answers.

## Second reading
`knock-elsewhere` is stricter than it was: it also tempts the daemon, and no longer passes if the address was never announced. It does not check that the move was tried. When run, that ended with "no member answers" at the hidden address.
