# The doctor tells the first machine to remove its certificate

Found by a model testing the operator's tools, at 93e5b235. It breaks M16.

## How it shows
In a cluster with `--lifetime`, the first machine has an expired certificate and no daemon, as after restoring an old backup whose `address` is wrong. The doctor says to remove `node.pem`, revoke the node and join anew.
The first machine can do neither, and without that file `roam invite` and `roam revoke` fail. Starting the daemon would have renewed the certificate.

## Cause
`certificate` (`daemon/src/doctor/cluster.rs`) has one remedy for all nodes.

## Fix
On the first machine the remedy for an expired certificate is to start the daemon.

## Test
`tests/cases/doctor-unseats-first-machine`, which fails without the fix.
