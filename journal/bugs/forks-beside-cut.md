# Forked workers cannot move between hosts that are cut off from each other

Found by a model trying to break the fix.

## How it showed
A parent of 300 MB forked three workers on a host, which was cut off from the only other host and shut down. Each move there was refused with "fetching the memory that it shares with its family: home no longer has it".
All four then came to a home of 250 MB, whose kernel killed them. `roam drain --shutdown` succeeded. The last release does the same.

## Cause
Home passes on a body's own pages, but not its family's template. `Templates::get` in `crates/host/src/transfer/templates.rs` ends up asking home, which lacks one that was made on a host.
They came home because of `--on`: any refused move made a process due for another, and the next move of one that is away is home, with no look at the room there.

## Fix
Home gets a piece that it lacks from a host that has the template, over their link. A refusal no longer sends a process home under `--on`. A move that fails after its body has been built no longer makes the next travel without its family's memory.

## Test
`tests/cases/forks-beside-cut`, and `shutdown-of-large-family`, which fits only if it stays shared.
