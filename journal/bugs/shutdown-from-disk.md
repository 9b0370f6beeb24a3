# A shutdown stopped waiting for a guest that was on its way

Found by a model testing the operator's tools.

## How it showed
A guest of 500 MB that had gone to the disk was lost after 20 s, in the middle of its move.

## Cause
The wait was computed once, from the guests' resident memory.

## Fix
The guess is gone. While a process of a job is moving off a host that is shutting down, its keeper says so once a second over the link. The host waits until it has heard none for 20 s, or for 290 s in all.

## Test
`tests/cases/shutdown-from-disk`.

## Cost
A move that hangs, or a home that lies, can delay a shutdown for 290 s.

## What was rejected, and what is left
Counting the bytes that leave the host was rejected unbuilt: none leave while the next host fetches mapped files, or while the guest is in line behind another host's. Guests that need over 290 s are still lost, as the unit ends then.
