# The rest of a `recvmsg` with control messages does not always end as the whole call would

**Mended** by [removing its cause](../cause-vain-wakes.md). What follows is from before that.

## How it shows
A `recvmsg` with `MSG_WAITALL` on a unix stream has been cut by an ignored signal or a move. No byte is lost, but:

- if bytes that come with a descriptor span two of its buffers, it returns after the first, and leaves the others to the next call;
- with `SO_PASSCRED` and several buffers, it can lack its credentials if the stream ends before it is full;
- with `SO_PASSCRED` and no control buffer, a move can make it go on past bytes that came with a descriptor.

`a224000` does the first two as well, and the third is a limit of [the fix that followed](resumed-receipt-header.md#fix).

## Cause
The rest is made one buffer at a time (`Transfer::rest`), and descriptors end the call at the first of those. The cause of the second has not been looked for.

## Why it is open
No fix was written. The rest would need a copy of all its remaining vectors, up to 16 KB, where it now [borrows 72 bytes of the stack](borrowed-for-receipt.md).

## Test
`tests/cases/receipt-in-pieces` shows the first, and is expected to fail.
