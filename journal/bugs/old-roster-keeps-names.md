# A roster of an earlier version passes its names to a new cluster

Found by a model testing the fix of [names that outlive a cluster](old-names-after-refounding.md), at 58693e1e. It breaks E5, as 93e5b235 did.

## How it shows
The settings name an `identity`. The daemons of 93e5b235 are stopped, `node.pem` is removed everywhere, roam is upgraded and a cluster is founded. A former member is refused, since "the cluster has a node called n2 already".

## Cause
A roster that names no cluster is believed, and `start` (`daemon/src/enrolment.rs`) removes that of the state folder only if the identity is in the usual place.

## Fix
On a machine without a certificate, `roam init` and `roam join` first remove the roster of the daemon whose settings name that identity (`forget_former_members`).
6d3a72c8 did so afterwards. But a daemon that starts as soon as the certificate is there could read the roster first, and save it as the new cluster's.

The cost is that a `roam join` that fails has removed that roster too. A daemon of an earlier version that still runs can [write it again](old-daemon-keeps-names.md).

## Test
`tests/cases/old-roster-keeps-names`, which fails without the fix. It cuts the roster to the two lines that 93e5b235 wrote.
