# A revocation after a restore shut nobody out

Found by a model testing the operator's tools.

## How it showed
The first machine was restored from a backup that lacked one revocation, and revoked another node before it had heard a member. The command succeeded. That node went on taking guests, and the first machine was cut off for good.

## Cause
Charters were ordered by their length alone. Two of one length had different keys of gossip, so their holders could not even tell each other that they differed. And `roam revoke` only wrote a file.

Reading showed that the members' records go stale in the same way. A machine that had joined after the backup could be neither revoked nor renewed. If its name had had an earlier holder, `roam revoke` succeeded and barred that one.

## Fix
- A node keeps every signed *branch* that no other contains, and heeds their union (`net/src/charter.rs`). That needs no first machine. When the first machine sees several, it signs one that has them all, under a new key.
- Members compare charters in both directions (`net/src/enrolment/comparing.rs`). A node *hails* one that it misses under the cluster's first key, which all have, and compares with it if it answers (`net/src/seal.rs`).
- `roam revoke` compares with every member, signs, and compares again. It names those that have heard and those that have not, and fails if none has (`daemon/src/revoking.rs`).
- A certificate says when its holder was enrolled, and a revocation bars all earlier holders of the name. So it needs no record. The clock counts only for enrolments that a restore has lost.
- A renewal goes by the certificate that is shown. The first machine puts the members that it meets back on record.

Each addition comes after the old bytes of a charter, file or exchange, where earlier versions do not look. So their files open unchanged, and revocations still cross protocols.

| rejected, by reasoning | why |
|---|---|
| refusing to revoke until a member has been heard | that member may be behind too |
| ordering charters by time | the later one would undo the other's revocations |
| answering any datagram that cannot be read | strangers get not a byte |
| having the hailed node make the call | a revoked node has the first key, and could keep all its calls busy |
| dropping a revocation that nobody has heard | the first machine would go on trusting a stolen node, and no name could be freed once all the others are dead |

## Tests
`tests/cases/revoked-after-restore`, `administration::restoring` and `administration::stored`. Their first draft took `roam run --on NODE true` as a probe. That succeeds at home when the node is refused, so they use `roam move`.

One of nine further seeds of the storm lost a revocation. A restored first machine was cut off with a node whose revocation it had forgotten. Only that node heard, as the command said, and then the first machine was restored again.
No member had ever had it. The storm had counted the revoked node as a holder, and now counts only lasting members.

The test of the page once waited in vain for a newcomer. By reading, a daemon that started during `roam join` could read the seeds before they were written, and the identity after. It now reads the seeds after the identity too.

## Cost
`roam revoke` makes two connections to each member, and waits up to 5.5 s for each 256 that are off. It now fails where no other member is up, and succeeds when it is repeated. A node that misses a member sends up to three more datagrams every 1.5 s.

## What a restore still loses
- A token that was used after the backup works again until it expires. The documented steps remove the tokens.
- The name of a machine that joined after the backup, and has been off since the restore, can be given to a newcomer. A revocation bars both (`tests/cases/name-twice-after-restore`). Going by the names that members have met was rejected, since their lists can hold those of an earlier cluster.
- A node of an earlier version holds one branch only. If that is the shorter one, it is cut off until it is upgraded. `roam revoke` lists it as not having heard.
