# An error could carry a user's escape sequences to root's terminal

## How it showed
`roam move` refused a process because of a file that it had mapped, and printed that file's name as it was.

## Cause
Listings had their control characters removed, and refusals did not.

## Fix
Every refusal of the daemon's loses them where the command reads it (`cli/src/client.rs`).

## Test
`tests/cases/move-drives-terminal`.

## Cost
None.

## Attacks
Only read: refusals, tables, events, `roam why`, `roam top` and word of a loss all pass through `printable`, which also removes the C1 controls.
