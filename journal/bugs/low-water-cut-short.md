# A move or an ignored signal cuts a read below its low-water mark

Found by a model checking clients' records.

## How it showed
A read of a socket with `SO_RCVLOWAT` at 100 had 40 bytes and was waiting for the rest. After a move it returned 40, on Unix and TCP sockets alike. So it did at home when a child ended, though SIGCHLD had no handler. Natively it returns 100.

## Cause
`Transfer::waits_for_all` (`home/src/trace/transfer.rs`) knows `MSG_WAITALL` and a terminal's `VMIN`, but not the low-water mark. So the count of a read that was woken passes for final.

## Not fixed
It is open. The rest of such a read has to wait only for what the mark still lacks, as for `VMIN`. `readv`, `recv` and `recvmsg` go by the same mark.

## Test
`tests/cases/low-water-cut-short`, which is expected to fail.
