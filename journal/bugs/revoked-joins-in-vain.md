# `roam join` succeeded on a revoked machine

Found by a model testing the commands of users and administrators.

## How it showed
With a new token it said "n1 is in this cluster already" and exited 0, and the machine stayed shut out. An expired certificate gave the same.

## Cause
Only the name and the cluster of the certificate were compared. A revoked node is told nothing, so its own files cannot show the revocation.

## Fix
`confirm_membership` in `net/src/enrolment/joining.rs` checks the certificate, and then shows it at the first machine's door for charters, which is the same in every protocol.
If it is turned away, the command fails and says how to enrol the machine anew.

Enrolling it anew unasked was rejected: a script that joins a whole inventory would undo revocations.

## Test
`tests/cases/revoked-joins-in-vain`.

## Cost
One connection for each repeated join. If the first machine does not answer, the command succeeds after its timeout, and says that it could not ask.
