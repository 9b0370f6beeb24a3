# Forked workers cannot move between hosts that are cut off from each other

Found by a model trying to break the fix. Still open.

## How it showed
A parent of 300 MB forked three workers on a host, which was cut off from the only other host and shut down. Each move there was refused with "fetching the memory that it shares with its family: home no longer has it".
All four then came to a home of 250 MB, whose kernel killed them. `roam drain --shutdown` succeeded. The last release does the same.

## Cause
Home passes on a body's own pages, but not its family's template. `Templates::get` in `crates/host/src/transfer/templates.rs` ends up asking home, which lacks one that was made on a host.
Why they were then taken to fit at home is not known. With no other host, they are not.
A debug log shows all four frozen again, whole, within 0.1 s of their refusals and at the same time. So it is not `Evacuation` that orders those moves, since that takes two at a time and brings one home at a time.

## Test
`tests/cases/forks-beside-cut`, which is expected to fail. It passes with `CONTROL=1`.
