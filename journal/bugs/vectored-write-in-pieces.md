# The rest of a moved `writev` goes buffer by buffer

Found by a model checking clients' records.

## How it showed
One `writev` of 100 buffers to a pipe in packet mode came as 51 packets after a move, and natively as 25. One of 62 buffers of 2,100 bytes to a plain pipe stayed blocked, where natively its rest fitted.

## Cause
`Transfer::rest` (`home/src/trace/transfer.rs`) makes one `write` for each remaining buffer. Each ends a packet, and takes a page of its own if it does not fit into the last.

## Not fixed
It is open. The rest would have to be one `writev`, with shortened vectors as in `WholeCall::shorten_header`.

## Test
`tests/cases/vectored-write-in-pieces`, which is expected to fail.
