# A new cluster inherits the names of the old one

Found by a model testing the operator's tools, at 93e5b235. It breaks E5.

## How it shows
The settings name an `identity`. As the manual says for a stolen first machine, `node.pem` is removed everywhere and a cluster is founded. A former member is then refused, since "the cluster has a node called n2 already". `roam jobs --cluster` names it as silent.

## Cause
`start` (`daemon/src/enrolment.rs`) forgets the roster in the state folder only if the identity is in the usual place. Members then vouch for the old names.

## Fix
The roster [names its cluster](old-daemon-keeps-names.md). A first attempt had `roam init` and `roam join` find the state folder that belongs to the identity. That passed this case, but left the race with a running daemon.

## Test
`tests/cases/old-names-after-refounding`, which fails without the fix.
