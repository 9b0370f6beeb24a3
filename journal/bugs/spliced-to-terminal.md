# A `splice` or `sendfile` into a device came up short

## How it showed
Of 60,000 bytes for a terminal with a slow reader, `splice` sent 10,240 and `sendfile` 5,888, at an ignored signal or a move.

## Cause
Natively both go on until their source is empty. The keeper took them up again only for files and sockets.

## Fix
It does so for a character device too, unless that is open with `O_NONBLOCK` (`waits_for_all` in `home/src/trace/transfer.rs`).

## Test
`tests/programs/regressions/spliced-to-terminal.c`.

## Cost
None.

## Attacks
A second reader sent to `/dev/null` from a pipe, a file and `/dev/zero`, and to a terminal that does not block, that hangs up, or whose writer gets a handled signal. That ran under an ignored signal every 500 µs, with one thread and two, at home, away and shuffled. All counts and offsets were as natively.

The known issues also named `vmsplice`. In the same runs it filled and emptied pipes of 64 KB and 1 MB, and waited on full and empty ones, and always gave the native count. It waits only before its first byte, and then moves what fits.
