# A move lost a process whose buffer was too short for a sender's name

## How it showed
A process was in a `recvmsg` or `recvfrom` with `MSG_WAITALL`, had some of its bytes, and had given a length of 0 for the sender's name. At its next move it ended by SIGPWR, with "Bad address" in home's log.

## Cause
The fix of [resumed-receipt-header](resumed-receipt-header.md) made a move carry the name, and took its size from the length that the kernel had written. That is the whole name's, however short the buffer.
An empty buffer has no place in a deputy, and a short one can lie at the end of a mapping.

## Fix
A move carries only as much of the name as can be read (`Transfer::outputs_of_name`).

## Test
`tests/programs/regressions/short-name-buffer.c`.

## Cost
One more read of the process's memory at such a move.
