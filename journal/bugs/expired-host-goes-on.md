# A host whose certificate had expired went on working

Found by a model testing the operator's tools.

## How it showed
Over 30 s after its certificate of 20 s had expired, a host was listed as up, made calls at home, and got the job's new processes. None could leave it.

## Cause
Only a handshake looked at the date, and gossip takes no certificate.

## Fix
The socket under each link fails when the other node's term is over (`net/src/guarded.rs`). A link may rightly outlast the certificate with which it was made. So from half way through that, its process asks the daemon, which calls the
other node and looks at its present certificate (`net/src/terms.rs`). None of that depends on the expired node's good will.

A node that has not renewed gives a last call an hour before the end, or a quarter of the lifetime. Since its own processes elsewhere would now be lost too, its jobs act as if each of their hosts had given one. At the end it says goodbye and leaves gossip (`daemon/src/expiry.rs`).

Sending the renewed certificate over each link was rejected, since pages and relays have connections with no room for other messages. The first draft had the expired node mark all others as having left. If its clock were then corrected, it would have spread that.

## Tests
`tests/cases/expired-host-goes-on`. `administration::expiry` adds the expiring home, a host that does not cooperate, and a link that outlasts both its certificates.
In its first draft the home's and that host's expired in the same second, and the host sometimes ended the link first.

## Cost
With `--lifetime`, each read and write of a link reads the clock. A link ends with its old certificate if either daemon is down for all the second half of that one's life, or was restarted into another protocol before.

An expired node whose program or clock has been altered can still gossip, and be listed as up, until it is revoked. It gets no link.
