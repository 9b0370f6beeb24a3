# A join after a lost answer and a revocation reuses the revoked key

Found by a model testing the operator's tools, at 8b984cf8. Still open; no fix has been tried.

## How it shows
A cut loses the answer to `roam join`. The administrator revokes the name and joins with a new token. That says "has joined the cluster" and exits 0, but `roam doctor` says that the node has been revoked.

It breaks E9: a revoked name is free at once.

## Cause
`PendingKey::open` takes up `NAME.pending.key` again. The fingerprint is of name and key, so the charter bars the new certificate. Neither `Authority::certify` nor `join` checks that.

## Test
`tests/cases/revoked-pending-key`, which is expected to fail. It failed 3 of 3 runs, and passes with `CONTROL=1`.
