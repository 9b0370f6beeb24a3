# A move cuts a `pwritev2` that has a flag

Found by a model checking clients' records.

## How it showed
A `pwritev2` of 300,000 bytes to a pipe, with `RWF_DSYNC` or `RWF_APPEND`, returned 65,536 when its process was moved. Without the flag, or without the move, it wrote all.

## Cause
`Transfer::buffers` (`home/src/trace/transfer.rs`) has none for a `pwritev2` with flags, so such a call has no rest.

## Not fixed
It is open. On a pipe, a socket or a terminal the flags for syncing and appending mean nothing, so the rest could be a plain `write`. `RWF_NOWAIT` must not go on, and `RWF_NOSIGNAL` must be kept.

## Test
`tests/cases/flagged-write-cut-short`, which is expected to fail.
