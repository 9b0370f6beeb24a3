# `roam jobs --cluster` named a revoked node for good

Found by a model trying to break the fix of [cluster-jobs-omits-home](cluster-jobs-omits-home.md), which caused it.

## How it showed
After a reload 2 s after a revocation, or after an upgrade, the revoked node was named as down or silent.

## Cause
A node was struck from the roster only as the charter changed, and the roster was saved up to 30 s later.

## Fix
The roster's file says which edition it has heeded, and later revocations are struck as it is read. Striking every name that was ever revoked would have dropped nodes that were enrolled anew. That happens only once, to an earlier version's file.

## Test
`tests/cases/revoked-still-missed`.
