# After a restore, a member that no running node has met cannot be revoked

Found by a model testing the operator's tools, at 8b984cf8. Still open; no fix has been tried.

## How it shows
A laptop joins after the backup, while the other member is off. It is switched off, and the first machine is restored. `roam revoke laptop` says "no member is called laptop", so its certificate stays good.

It breaks E2, and the manual: "A machine that joined after the backup can be revoked even while it is off".

## Cause
`Authority::revoke_in` wants a record, an earlier revocation, or a node that answers and has met the name. The administrator has no way to insist.

## Test
`tests/cases/unmet-member-not-revoked`, which is expected to fail. It failed 3 of 3 runs, and passes with `CONTROL=1`.
