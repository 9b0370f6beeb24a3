# A restore loses a revocation whose only witness is then revoked

A remainder of [this fix](revoked-after-restore.md). Still open; no fix has been tried.

## How it shows
n2 is revoked, and only n1 hears. While n1 is off, the first machine is restored from an older backup, and revokes n1. It does not get the revocation of n2 back when n1 returns.

## Cause
By reading: only n1 has that charter, and a revoked node gets no link on which to pass it on.

## Test
`tests/cases/revoked-witness`, which is expected to fail. A first version revoked n1 before the restore, and did not show the bug in three runs: the restored machine caught up.
