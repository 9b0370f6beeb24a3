# After a restore, `roam revoke` revokes a key that is revoked already

Found by a model testing the operator's tools. It broke E2.

## How it showed
n2 was revoked and enrolled anew. n0 was then restored from an earlier backup, and caught up with the members' charter. `roam revoke n2` succeeded,
and n2 went on taking guests.

## Cause
`Authority::revoke` in `crates/net/src/enrolment/authority.rs` takes the fingerprint from `authority/members`, which the restore rolled back. It does
not ask whether the charter bars that one already, which would show that the record is stale.

## Fix
It went with the fix of [revoked-after-restore](revoked-after-restore.md): a revocation bars every holder that the name has had.

## Test
`tests/cases/revoke-hits-old-key`.
