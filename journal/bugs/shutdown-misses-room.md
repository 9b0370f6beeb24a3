# In a large cluster a shutdown does not find the node with room

Found by a model testing the operator's tools. Still open. It breaks P16, B18.

## How it showed
Of 400 nodes only the idle n2 had memory for n1's three guests, whose job had `--on`. `roam drain --shutdown` gave up, saying that no node has the
memory. With nine nodes all left at once.

## Cause
`ask_for_room` in `crates/daemon/src/grants.rs` shuffles all members and asks eight. It does not look at the free memory in their reports, nor,
without `yields_to_owner`, at whether they drain. Replays use the same lottery.

## Test
`tests/cases/shutdown-misses-room`, which is expected to fail. It passes with `CONTROL=1`.
