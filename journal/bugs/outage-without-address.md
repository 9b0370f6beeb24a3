# A replay at home waited for home's address

## How it showed
A model testing recovery took home's address off its interface, as NetworkManager does when the cable is pulled. The replay at home never began.

## Cause
A keeper dialled its own node's runner at the node's network address.

## Fix
A node dials itself on 127.0.0.1 first. A daemon whose settings name one address listens there too.

## Test
`tests/cases/outage-without-address` and `outage-without-set-address`.

## Cost
One more listening socket on such nodes.
