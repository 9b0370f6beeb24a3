# A repeated revocation during an upgrade bars the name's next holder

Found by a model testing the operator's tools, at 8b984cf8. Still open; no fix has been tried.

## How it shows
The first machine has the new package, and its daemon of b1890f55 waits for a job. `roam revoke n2` is run twice, and n2 is enrolled anew. It is a member until the nodes switch.
Then its doctor says "this node has been revoked" and "gossip but no TCP reaches n0, n1", while `roam nodes` still lists it as `up`.

It breaks E9 and H1, and the changelog: "the command can be repeated".

## Cause
The second revocation finds no holder on record, so it has `Fingerprint::UNKNOWN`. That bars each certificate of the name that does not say when it was given (`Charter::bars`).
The command is the new program's, but the old daemon answers the join, and its certificates never say that. The node has the newest key of gossip, so it stays listed.

## Test
None: it takes a daemon of an earlier release. It showed in 3 of 3 runs, one of them from 6ea925e, and not with a single revocation. It has a line in `tests/cases/unshown.txt`.
