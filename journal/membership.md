# Membership and hints

Lab figures are from a 32-core VM that was running other labs and compilers, at load averages near 90 unless said otherwise.

## One port, and links that outlive the daemon
A daemon must be restartable under running jobs, so a job's link cannot end in it; yet a node should need one open port.
A connection therefore begins with 22 bytes in the clear, naming the daemon or (by a hash of its key) a job. The daemon hands
the untouched socket to that job's runner, which does the TLS handshake itself. A stranger can get a runner to attempt a
handshake and nothing more: runners start only for a reservation, which comes over mutual TLS.

A runner retires after 30 s without a link, perhaps just as a grant names it. Rather than a retirement protocol, the daemon starts
a successor whenever a connection asks for a job that holds a reservation, and a dial that is hung up on is repeated twice.

## First `foca`, then checksums
Until b75f235, whose parent has it, the `foca` crate did SWIM's failure detection. A newcomer fetched the whole list over TLS, since
its answers hold a few dozen members. That served 300 idle nodes well. Then came splits, and a thousand:

| lab, on a machine at a load of 100 to 700 | `foca` | as built |
|---|---|---|
| 300 idle nodes: CPU, and traffic in and out (median) | 0.30%, 6.0 kB/s | 0.23%, 5.4 kB/s |
| 300 nodes in halves: eight nodes agree on who is up | not in 120 s (two runs) | 19 s |
| a healed split of 20: a node's view of its own side | nearly all go down and come back | none goes down (simulated, 300) |
| 1,000 nodes in their first two minutes: all daemons together | 14.6 cores | 3.7 cores |

The causes are read from its source. Each rumour is looked up by a scan of all members, which copied a name at every step. Each must be
told a dozen times by every node, so a thousand changes take a thousand times as long as one. And "down" is final, so after a split every
node must come back as another. A cheaper key would have cured only the first. Rumours suit few changes; a morning's boot, or a switch that fails, changes all.

So nodes compare tables instead (`protocol/src/membership`, 350 lines). A call carries one byte of salted checksum for each of 128 buckets, and
each side sends the buckets that differ, 16 datagrams at most. No rumour is counted, a lost datagram needs no repair, and the list over TLS is gone.
- **The call is the probe**, and its answer carries reports back, so they spread both ways. There are no indirect probes: a suspicion spreads,
  and the suspect denies it through anyone who can reach it.
- **Only members above suspicion count in the checksum.** Nodes need not agree on the dead, and a newcomer never learns of them.
- **"Down" from another node is taken as "suspect".** Otherwise each half of a healed split would bury its own members on the other's word.
- **A record travels with the node's report**, which is not passed on as news. As news, a thousand would fill every digest for minutes.

## Load reports
Twice a second a node calls a random member, and each sends its own report and a digest: hungry homes first, then other homes and idle nodes, then
the rest, then six old reports to repair losses. All but the hungry share 400 bytes, which bounds the traffic of a cluster without work however its desktops
flicker. Hunger has its own rank because 1,000 homes renew 200 reports a second, and a node hears about 100: the one with work to spare would be drowned.
For the same reason homes tell each other directly only if one of the two is hungry. Both follow from that sum, and were not measured against the old rules.
Nothing urgent waits for gossip: see "Invitations" in `placement.md`. Nor does `roam nodes`, which asks up to 128 nodes directly.

## What broke at each size
| nodes | what broke | the fix |
|---|---|---|
| 20 | the 30 s promise in a storm. Gossip was blamed, and was innocent | see `bugs-found-by-faults.md` |
| 64 | on a fraction of a core, a job's own CPU time was not scaled as the node's load is, so every home seemed to have no core. Lone processes went from one idle node to the next: 338 moves where 16 were needed | scale it: 18 moves |
| 300 | halves never agreed on who was up | the above |
| 320 | the herd, on a starved machine: a host that needs 20 s for a sandbox sees its reservations go unused, overbooks, and starts some 20 runners, which cannot help | **not solved**. A reservation now counts as waste after 5 s, not 1.5 s, which was not measured again. The host should know that the delay is its own |
| 1,000 | `foca` took half the machine | the above |
| 1,000 | `roam lab up` ran `roam nodes` inside each node's 0.008 of a core, sixteen at a time | it runs beside the daemon |
| 1,000 | the lab booted 10 to 20 nodes a second. On cgroup v1 each write to a cpuset has the kernel rebuild the scheduler's domains from all of them, under one lock | the lab's cpusets leave balancing to their ancestor; the gain was not measured |

The replay guard needed nothing. Its cost at this size is that for some minutes most calls are the first between their two nodes, and are sent twice.
The figures are in `docs/benchmarks.md`.

## What the shared key means
Datagrams are sealed with XChaCha20-Poly1305 under one key for the cluster; its nonces are long enough to be random for ever.
Any member can thus forge another's hints; replays and revoked nodes are dealt with in enrolment.md. A forged allowance can
make a job's guests leave a host, or stop until they get a core again. Nothing is granted by datagram.

TLS uses rustls with `ring`, which rustls now marks as deprecated because it has no post-quantum key exchange. `aws-lc-rs` was not tried.

## A clock that goes back
Generations came from the wall clock and a file. On separate machines, a node that booted with its clock set back stayed down for all
the others, who preferred its dead, higher generation. A node that hears from such a one now tells it, and it jumps above.
