# A reload ended a shutdown's wait

Found by a model testing the operator's tools.

## How it showed
`roam drain --shutdown` failed, the node was open again, and its guest was lost.

## Cause
The shutdown was only in the old daemon's memory.

## Fix
The command asks the next daemon too. One that has just started waits until it is 2 s old, so that its runners have come back, before it says that it has no guests.

## Test
`tests/cases/reload-in-shutdown`.

## Cost
Those 2 s.
