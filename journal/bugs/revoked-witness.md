# A restore loses a revocation whose only witness is then revoked

A remainder of [this fix](revoked-after-restore.md). Found by the model that made it.

## How it shows
n2 is revoked, and only n1 hears. While n1 is off, the first machine is restored from an older backup, and revokes n1. It does not get the revocation of n2 back when n1 returns.

## Cause
Only n1 has that charter. The first machine calls on it for its outdated gossip, but hung up on seeing a revoked certificate.

## Fix
The node that is called speaks first, and what it gives is signed by the authority. So the caller takes that charter from a revoked node too, and hangs up before it says anything.
If that node never comes back, no machine has the revocation, and nothing can restore it.

## Test
`tests/cases/revoked-witness`. A first version revoked n1 before the restore, and did not show the bug in three runs: the restored machine caught up.
