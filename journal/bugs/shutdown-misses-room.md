# Guests did not find the few nodes with room before a shutdown

Found by a model testing the operator's tools.

## How it showed
In a cluster of 400 with one large idle node, some stayed until the wait was over.

## Cause
A reservation asks eight nodes, which were chosen by lot, whatever gossip said of their memory.

## Fix
Nodes whose reports show room come first, and those that are full or draining last.

## Test
`tests/cases/slow/shutdown-misses-room`, which `make test` leaves out for its 400 nodes.

## Cost
None.
