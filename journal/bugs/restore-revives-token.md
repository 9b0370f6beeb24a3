# A restore revives used tokens

Found by a model mending a related bug. Still open.

## Cause
A token's use is recorded only in the first machine's `authority/invitations`, which the backup replaces. The manual's steps for a restore remove those files.

## Test
`tests/cases/restore-revives-token`, which is expected to fail.
