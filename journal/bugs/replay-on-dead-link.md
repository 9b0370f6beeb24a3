# A process was counted as lost on a host that it had never been on

A link that is dead without home knowing it: [cause-replay-never-begun.md](../cause-replay-never-begun.md).

## How it showed
In [a storm](../outside-check.md), n0's runners were killed, and some seconds later a process lost n3. Its replay was given to n0, and never began. A second later `roam events` said
that the link to n0 had broken, with no fault there at that time. Five processes of the job met this at once. It counts as one of the three losses that end a process.

## Cause
Since [replay-after-reset](replay-after-reset.md), home does not declare a host lost when its link breaks. It waits until the lease has run out, or until the host has taken a new link.
If that new link fails too, the wait takes over 5 s, and all that time the dead link was still listed as up. A move to it failed within a quarter of a second, but a replay is the live body at once, and so was lost with the others.

## Fix
A link is marked as ended when it ends, and no room is reserved on it from then on. The replay goes to another host, or home.

## Test
`tests/cases/replay-on-dead-link`, which failed twice in two runs without the fix.

## Cost
None that is known. A move to such a host is refused at once, and with the link's reason.

## Attacks
Only read, with its case. On a slow machine the case's first process can be lost twice, which is within the limit, and is not what it checks.
