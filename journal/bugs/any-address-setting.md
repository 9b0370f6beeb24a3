# A node with `address = "0.0.0.0"` got no work

Found by a model testing the operator's tools.

## How it showed
The node was listed as up and idle at 0.0.0.0, and the others called themselves.

## Cause
One setting said both where to listen and what to tell others.

## Fix
`0.0.0.0` and `::` now say only where to listen. Gossip, tokens and the following of a new address treat them as unset. Refusing them would have kept a daemon from starting with settings that it had accepted. Multicast and broadcast addresses are refused.

## Test
`tests/cases/any-address-setting`. The fix costs nothing.
