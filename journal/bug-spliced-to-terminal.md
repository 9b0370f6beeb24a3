# A `splice` or `sendfile` into a device came up short

## How it showed
Of 60,000 bytes for a terminal with a slow reader, `splice` sent 10,240 and `sendfile` 5,888, at an ignored signal or a move.

## Cause
Natively both go on until their source is empty. The keeper took them up again only for files and sockets.

## Fix
It does so for a character device too, unless that is open with `O_NONBLOCK` (`waits_for_all` in `home/src/trace/transfer.rs`).

## Test
`tests/cases/spliced-to-terminal`.

## Cost
None.

## What is left
The known issues also named `vmsplice`. It waits only before its first byte, and then moves what fits, so by reading no wake-up changes its count. It was not tried.
