# A cut during `roam join` spent the token and the name

Found by a model testing the commands of users and administrators.

## How it showed
The link was cut after the application had arrived. The advice was to try again, and the second try was told that the token had been used, by the name that it asked for.

## Cause
The first machine records the member before it answers, as it must. The newcomer forgot its key, so a second try looked like another machine.

## Fix
The newcomer saves its key before it sends it, and signs its application (`net/src/enrolment/application.rs`). If the signature is that of the name's present holder,
the first machine gives the same certificate again and spends nothing. An application without a signature still serves for a first try.

Two simpler ways were rejected on paper:
- Comparing public keys. `node.pem` is public and a spent token is not guarded, so anyone with both would get the charter and its keys.
- Keeping the key in `node.key`. A revoked machine would then enrol anew with the key for which it was revoked.

## Test
`tests/cases/join-loses-answer`, and `invitations::tests` in `crates/net` for forged, unsigned and revoked applicants.

## Cost
One more file is synced in a join.
