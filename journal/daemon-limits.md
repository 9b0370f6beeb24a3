# Sharing the daemon

## The problem
One user's 4,300 `roam events --follow` took all 4,096 descriptors of the daemon, and root's `roam drain` hung. Only connections
that had not yet spoken were limited. A user lookup ran on the daemon's one thread, so a slow directory server stopped gossip, and
the node was listed as down.

## The rule
A fixed limit for each user is either too small for 200 jobs under a limit of 4,096 descriptors, or lets two users take
everything. So a user may take one more while holding fewer than are left, as switches share their buffers among ports. One
user gets half, the next a quarter. The totals are parts of the descriptor limit that add up to less than all of it, which is
what keeps root served. This was reasoned, not tuned.

The same rule counts a host's runners. A limit on jobs at home would not bound them, because a runner outlives its job by 30 s.
The host learns the user from the last four bytes of the job's key, so no message had to change.

History cannot refuse anything, so there the user with the most entries loses the oldest. Before, one job's moves could push
out the record of another user's.

Replies are where the memory goes: 20,000 events are some megabytes, kept for up to 20 s for a command that does not read. Counting
bytes would mean making the reply before refusing it. Instead a user has eight listings under way, and the rest wait.

## What blocked the thread
| work | now |
|---|---|
| Looking up the caller's name, for `roam run`, `roam top` and each event that a follower got | History keeps user IDs, so only a new job needs a name. One thread for each user looks it up, and the job waits 2 s at most |
| Closing a descriptor that a client had sent | Refused with `SO_PASSRIGHTS`, and otherwise never received |
| The job counter, the roster, and `statvfs` of the cache for metrics | On tokio's blocking threads |
| Waiting at exit for a name server | Not waited for |

The second was found by reading. A TCP socket with `SO_LINGER` and unsent data makes whoever closes it last wait. Not receiving it
does not help, since the kernel then closes it in the reader's thread; that only avoids the flush of a FUSE file. What is left is in
[known-issues.md](known-issues-at-b1890f55.md).

## Floods
Three processes of one user of a home, connecting as fast as they could, made a first move take 0.5 to 1 s. We had blamed dropped SYNs, and
made the listening queue longer and raced several connections. The time was elsewhere: the host's daemon computed for 94% of its one core, and a
body, which has idle priority, is built only in what is left. Datagrams did the same (83%). So the flood has to end in the kernel, which must tell a
node's roam from that node's users by the first packet.

| option | why not |
|---|---|
| Accept more slowly | The queue fills, and members' SYNs are dropped with the rest |
| `TCP_DEFER_ACCEPT` | One byte gets past it |
| Members connect from ports below 1024 | There are a few hundred, NFS wants them, and a keeper would need another capability |
| TCP-MD5 or TCP-AO | It signs every packet, and turns off segmentation offload for the pages |
| **The cluster's tag as data in the SYN**, and a socket filter | Chosen. Linux allows it to clients by default, and a server that does not take the data gets it again after the handshake |

The filter is there only during a flood, and only for its addresses. The first version let one packet in 32 through, so as to see when the flood ends. That left the
daemon 18% for connections and 57% for datagrams, since a user can send forty of those in one call. Now the part that passes shrinks until it is no flood: 5% and 7%, much of which
is the moves' own work, and a first move takes 0.09 to 0.16 s. Every second attempt to connect has no data, for firewalls that dislike it.

## Subordinate IDs
The owner of the caller's user namespace looked like the kernel's own answer. But a user can make a set-uid program of a subordinate ID, and run that outside any namespace. So the
daemon reads `/etc/subuid`. Two traps: root's own ranges must not inherit its freedom from limits, and the default range of a machine's first user, from 100,000, is where directories put
real people. An ID with a name is therefore its own account.

## The port
A socket unit holds the port from boot, but starts the daemon again at the first datagram after `systemctl stop`, and leaves connections hanging where they would have been refused.
`FileDescriptorStorePreserve` needs systemd 254, and Debian 12 has 252. So the default port went from 7626 to 326, which needs no systemd at all. It is unassigned, and below
the ports that NFS clients pick for themselves.

## What still blocked the thread
| work | now |
|---|---|
| The log | Lines are dropped and counted. A writer thread would have covered files too, but keepers and runners have the same need, and take care over which threads they have |
| Looking for a new charter or certificate | On another thread, which is waited for 50 ms, so that on a sound disk a revocation acts as soon as before |
| Opening the authority's key for anyone who knocked with an invitation; saving a charter | On another thread, one at a time |
| The drain flag and the job counter | They change in memory, and the disk is waited for 2 s |
| Descriptors before Linux 6.16 | The daemon peeks before it reads, and never reads up to one. The socket's last reference goes with a thread that is exiting, for which the kernel does not linger |

## Marked cases for what is left
- `tests/cases/accounts-take-all-jobs` shows five accounts that leave no room for a colleague's job.
- `tests/cases/metrics-port-taken` shows a user's server on the metrics' port after a stop.
- `tests/cases/unmapped-files-fill-share` shows a guest that is refused for files that it has unmapped.
