# A restore revives used tokens

Found by a model mending a related bug.

## Cause
A token's use is recorded only in the first machine's `authority/invitations`, which the backup replaces. The manual's steps for a restore remove those files.

## Fix
A token's record names the inode that it was written to, and that inode's time of birth. `tar`, `cp` and `rsync` can restore neither, so a restored record is refused. Records of earlier releases have no such field, and work as before.
Keeping the used tokens in the charter was weighed: each join would then make a new edition for every member.

## What remains
A snapshot of the whole disk restores the inode too. `tests/cases/snapshot-revives-token` shows that, and is expected to fail.

## Test
`tests/cases/restore-revives-token`.
