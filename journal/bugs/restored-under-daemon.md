# A charter that is rolled back under a running daemon stays so

Found by a model testing the operator's tools. It broke E2.

## How it showed
n0's `/etc/roam` was rolled back by one revocation while its daemon ran and heard the members. Ten seconds later `roam revoke n2` succeeded, and n2
went on taking guests.

## Cause
The daemon keeps the later charter in memory, so it fetches none, and `Register::fresh` in `crates/net/src/charter.rs` passes over an older file
without rewriting it. `Authority::revoke` builds on the file, and makes a second charter of the same edition, which even n0's daemon ignores.

## Fix
It went with the fix of [revoked-after-restore](revoked-after-restore.md): the command asks the members first, and the daemon writes the file again when it lacks what is held.

## Test
`tests/cases/restored-under-daemon`.
