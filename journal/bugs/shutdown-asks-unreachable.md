# A shutdown spent its time on nodes that home could not reach

Found by a model testing routine operations.

## How it showed
Home was cut off from 21 of 23 hosts. At a shutdown five of eight guests stayed, though the one other host in reach had room for all.

## Cause
Gossip lists a node as up while anybody hears it. Home's daemon asked such nodes for room one at a time, and waited 8 s for each. An evacuation gives that 10 s.

## Fix
The daemon first makes a call that reserves nothing, and asks the first node that answers. The best node has a head start of 1 s, and then the number of calls doubles every 0.2 s, up to 127.

Two other ways were rejected untried. Asking many for room at once leaves reservations that nobody uses. Remembering who was silent still takes 8 s for each to learn.

## Test
`tests/cases/shutdown-asks-unreachable`.

## Cost
A search for any node with room takes one more round trip. A node that needs over 1 s to answer may be passed over for a less good one.
