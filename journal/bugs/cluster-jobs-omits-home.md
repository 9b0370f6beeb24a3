# `roam jobs --cluster` left homes out without a word

Found by a model testing the operator's tools.

## How it showed
After a reload it neither listed nor named a home that was cut off. After an upgrade the same went for all homes of the old protocol.

## Cause
It named only the nodes that this daemon had seen go down.

## Fix
It names every node of the roster that it has not asked. The roster now has nodes of other protocols too, and loses those that are revoked, which would otherwise be named for ever.

## Test
`tests/cases/cluster-jobs-omits-home`. The fix costs nothing.
