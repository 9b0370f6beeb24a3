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
[known-issues.md](../docs/known-issues.md).
