# The rest of a moved `writev` goes buffer by buffer

Found by a model checking clients' records.

## How it showed
One `writev` of 100 buffers to a pipe in packet mode came as 51 packets after a move, and natively as 25. One of 62 buffers of 2,100 bytes to a plain pipe stayed blocked, where natively its rest fitted.

## Cause
`Transfer::rest` (`home/src/trace/transfer.rs`) makes one `write` for each remaining buffer. Each ends a packet, and takes a page of its own if it does not fit into the last.

## Fix
The rest is one `writev`, whose first vector is shortened in place until the call ends. That is done in a deputy, whose vectors are its own copy, and in a process with one thread. It costs a read of `/proc` and two small writes.

Among several threads at home another might be using the same vectors. There the keeper as a rule writes the rest itself, gathered as before.

`tests/cases/vectored-write-in-pieces` shows it.
