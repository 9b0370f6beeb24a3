# A silent name server stalls a reload

Found by a model testing the operator's tools, at 93e5b235. It breaks S20.

## How it shows
With two names in `peers` and a name server that does not answer, `roam run` waited 20 s after a reload, though a third peer was given by its address.

## Cause
`Gossip::new` looks the names up one after another, on the daemon's thread, to find its own address. Nothing is served until that ends. Later lookups are made on other threads.

## Fix
The names get 2 s in all, on another thread. After that the first peer that is given by its address decides. With none, the node starts like one that has met nobody, and learns its address from a peer's answer or a later lookup.

## Test
`tests/cases/silent-names-stall-reload`, which fails without the fix.
