# Enrolment and revocation

## The problem
The lab wrote certificates straight into each node's folder; real machines had no way to get one, and nothing could take one
back. Three things make that harder than usual. No machine may be needed for running jobs. Wall clocks may be hours apart.
And a revoked node knows the one key under which everybody gossips.

Only the chosen options were built. The others were rejected by reasoning, and have no figures.

## Joining
The token names the *inviter's* certificate, not the authority's. With the authority's, any member could pose as the inviter
and collect tokens. The newcomer makes its own key, and the authority records each name's certificate: otherwise a token would
buy the name of a home, and with it that home's links. Names are in small letters because TLS compares them without case.

Copying the authority's key to every node would let any of them invite, but then revoking one would mean nothing. So the
first machine is special for enrolment, and only for that.

## Revoking
| option | why not |
|---|---|
| short-lived certificates | needs the first machine to be up, and clocks to agree |
| a list of revocations alone | the revoked node could still read and forge gossip |
| a key of gossip for each pair of nodes | every first contact needs the other's certificate, and most contacts at 1,000 nodes are first ones |
| **a signed charter: the list, and a new key for each entry** | |

The charter keeps its old keys. So a member can read a datagram from a node that is behind, and answer under that old key
"ask me for the charter"; the asking is over TLS, which the revoked node cannot pass. A node that was off needs nothing more.

Nodes with different editions cannot hear each other, and that looks like failure. So the first machine tells everyone at once
instead of leaving it to rumour. In a lab of 100 nodes, on a machine with a load of 100 to 200 on 32 cores, three revocations
reached the last node after 0.47, 0.48 and 0.29 s, and no other node was taken for down. Up to half a second of that is the wait
for the daemon to look at its file. 1,000 nodes were not tried.

Keepers and runners outlive their daemon, so they read the charter's file themselves, at most four times a second. The check
sits in the socket under TLS, and thus covers every kind of link; the relay between hosts, written later, needed no change.

## Replay
Before, a recorded allowance could be replayed to stop a job's guests. Timestamps need clocks, and a counter alone forgets
when the receiver restarts. So a datagram also names the receiver's *run*, a random number that the sender learns by being
refused once. A first contact costs three datagrams instead of one, and each has up to 31 more bytes. It is sent again under the same
number, so the refusal cannot itself be used to deliver it twice.

## Renewal, added later
Certificates that never expire need no renewal, but then a forgotten machine is a member for ever. Certificates that do expire
make the first machine and the clocks matter, which rule 7 and the promises under stepped clocks forbid. Neither suits everyone,
so expiry is a choice at `roam init`, and off by default. A renewal keeps the name and the key, and only `not_after` moves.

## What went wrong
- **A revoked node could come back.** The charter named a certificate by the hash of its bytes, and `(r, n - s)` is as good an
  ECDSA signature as `(r, s)`. This was noticed while asking what a revocation should name once certificates change. A test that
  makes the twin got a link after its revocation. Now the charter names the subject and the key.
- The first lab did not start: rcgen's default key is P-384, and the authority labelled the point as P-256. All keys are P-256 now.
- Syncing every file made `lab up` of 100 nodes take 5.0 s against 3.1 s (one run each, on a busy machine). Now only real
  enrolment and replacements are synced.

## Marked cases for what is left
`tests/cases/old-authority-hides-commands` shows that the first node gets no command lines if the authority's certificate does not name it.
