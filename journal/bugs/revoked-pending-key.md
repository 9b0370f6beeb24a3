# A join after a lost answer and a revocation reuses the revoked key

Found by a model testing the operator's tools, at 8b984cf8.

## How it shows
A cut loses the answer to `roam join`. The administrator revokes the name and joins with a new token. That says "has joined the cluster" and exits 0, but `roam doctor` says that the node has been revoked.

It breaks E9: a revoked name is free at once.

## Cause
`PendingKey::open` takes up `NAME.pending.key` again. The fingerprint is of name and key, so the charter bars the new certificate. Neither `Authority::certify` nor `join` checks that.

## Fix
The first machine refuses a revoked key before it spends the token. The newcomer then drops that key, and is told to try again.

## Test
`tests/cases/revoked-pending-key`. Before the fix it failed 3 of 3 runs, and passed with `CONTROL=1`.
