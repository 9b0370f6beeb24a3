# The old cluster's daemon writes its members back after `roam join`

Found by a model testing the operator's tools, at 93e5b235. It breaks E5.

## How it shows
A new cluster is founded while the old daemons still run. One machine joins, and its daemon is restarted a moment later. The next machine is refused, since "the cluster has a node called n2 already".
The set-up of `tests/cases/expired-host-goes-on` does just that. With eight labs on four cores it failed 1 of 16 times, and 2 of 16 at 1505b09d. With one or four labs it never did.

## Cause
`roam join` removes the roster, but the running daemon saves it again: a second after its start, and after any news. The file does not say which cluster it is of, so the next daemon vouches for those names.
[A named `identity`](old-names-after-refounding.md) has the same effect without a race.

## Fix
A third line of the roster has the fingerprint of the cluster's authority, and a roster of another cluster is not read. One without that line is believed, so a daemon of an earlier version can still pass names on.
After a downgrade the roster's edition reads as 0, so a node that was revoked and has joined again is left out until it is next met.

## Test
`tests/cases/old-daemon-keeps-names`, which fails without the fix.
