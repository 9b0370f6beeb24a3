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
