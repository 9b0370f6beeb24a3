# Membership and hints

Lab figures are from a 32-core VM that was running other labs and compilers, at load averages near 90 unless said otherwise.

## One port, and links that outlive the daemon
A daemon must be restartable under running jobs, so a job's link cannot end in it; yet a node should need one open port.
A connection therefore begins with 22 bytes in the clear, naming the daemon or (by a hash of its key) a job. The daemon hands
the untouched socket to that job's runner, which does the TLS handshake itself. A stranger can get a runner to attempt a
handshake and nothing more: runners start only for a reservation, which comes over mutual TLS.

A runner retires after 30 s without a link, perhaps just as a grant names it. Rather than a retirement protocol, the daemon starts
a successor whenever a connection asks for a job that holds a reservation, and a dial that is hung up on is repeated twice.

## SWIM for who is up, our own datagrams for the rest
`foca` does failure detection. Three things were built beside it, each from reading its source rather than from a measurement:
- It announces to a member, whose name must be known, and seeds are bare addresses. So every hint carries its sender's
  identity, and a hint from a stranger is a join.
- Its answer to an announcement is one packet of random members, a few dozen. To collect a thousand that way takes hundreds
  of rounds. Every hint says how many members its sender knows, and a node that knows fewer fetches the whole list over TLS.
- It calls on members that it believes dead only while some member is up, so a node that was cut off alone would stay alone.
  The daemon makes those calls itself, every 1.5 s. One test splits five nodes three ways and heals them.

Load reports do not use its broadcasts, which have no priorities. Twice a second a node sends one packet to a random member: its own
report, then reports about jobs, then other news, then six old ones to repair losses. Figures are rounded, so a quiet node has no
news. Nothing urgent waits for this: see "Invitations" in `placement.md`. Nor does `roam nodes`, which asks up to 128 nodes directly.

| idle daemon, lab | resident (of which private) | CPU | traffic each way |
|---|---|---|---|
| 10 nodes | 8.2 MB (0.7) | 0.35 to 0.39% | 0.6 to 0.8 kB/s |
| 300 nodes, half a minute after they started | 8.7 to 9.1 MB (1.1 to 1.5) | 0.33 to 0.34% | 2.7 to 2.8 kB/s |

On a quieter machine `roam lab up`, which waits until every node lists every other, took 0.25 s for 4 nodes and 0.73 s for 24.

## What the shared key means
Datagrams are sealed with XChaCha20-Poly1305 under one key for the cluster; its nonces are long enough to be random for ever.
Any member can thus forge another's hints; replays and revoked nodes are dealt with in enrolment.md. A forged allowance can
make a job's guests leave a host, or stop until they get a core again. Nothing is granted by datagram.

TLS uses rustls with `ring`, which rustls now marks as deprecated because it has no post-quantum key exchange. `aws-lc-rs` was not tried.

## A clock that goes back
Generations came from the wall clock and a file. On separate machines, a node that booted with its clock set back stayed down for all
the others, who preferred its dead, higher generation. A node that hears from such a one now tells it, and it jumps above.
