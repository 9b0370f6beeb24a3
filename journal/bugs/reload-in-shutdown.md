# A reload ends a shutdown's wait, and opens the node again

Found by a model testing the operator's tools. Still open. It breaks M9, P16, M3.

## How it showed
A host was reloaded a second into `roam drain --shutdown`. The command failed with "the daemon stopped before it had answered", the node was listed as
up, and its guest was lost when it was switched off.

## Cause
`finish_commands` in `crates/daemon/src/upgrade.rs` waits 10 s for commands, a `Vacate` included. `Pressure::Shutdown` is only in the old daemon's
memory, and the command does not ask the next daemon as `roam wait` does.

## Test
`tests/cases/reload-in-shutdown`, which is expected to fail. It passes with `CONTROL=1`.
