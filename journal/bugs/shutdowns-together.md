# Hosts that shut down together lose their guests

Found by a model testing the operator's tools. Still open. It breaks P16, M9.

## How it showed
Six hosts with a guest of 90 MB each ran `roam drain --shutdown` at once, over 100 Mbit/s. Five or six guests were lost, though home had the memory.
With ordinary placement, four hosts and 150 MB, two of four were still there when the wait ended.

## Cause
`vacate` in `crates/daemon/src/draining.rs` fixes its deadline as if it had the link to itself, and does not extend it for a move that is under way.
Within one job, `way_home` in `crates/home/src/placement/evacuation.rs` also makes guests queue with no byte moving, so a fix must wait for as long as
home says that they will leave.

## Test
`tests/cases/shutdowns-together`, which is expected to fail. It passes with `CONTROL=1`.
