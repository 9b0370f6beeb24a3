# A `recvmsg` that was cut in two left a part of its header wrong

## How it showed
A `recvmsg` with `MSG_WAITALL` had received some of its bytes, and was then woken by an ignored signal or a move. The data were right, but:

- if it had no control buffer and the rest brought descriptors, `MSG_CTRUNC` was missing;
- after a move, the sender's name, `msg_namelen` and `msg_flags` could keep the values that they had before the call. So could the name of a `recvfrom`.

It was found in an attack on [passed-stat-file](passed-stat-file.md), and 6753109 does the same.

## Cause
Without a control buffer the rest was made as a `recvfrom`, which has no flags to report. And a move carried only the data and the control messages of the first part,
so what that had written elsewhere stayed behind in the deputy's scratch memory.

## Fix
The rest of a `recvmsg` is always a `recvmsg`, on a copy of the header (`Interrupted::rest`). A move also carries the name, its length and the flags (`Transfer::outputs`).

Descriptors end such a call even without room for them, and `MSG_CTRUNC` is then the only sign. But credentials and time stamps set that flag too, and do not end the call.
So without a control buffer it counts as an end only on a unix socket that has asked for no other control messages.

## Test
`tests/programs/regressions/resumed-receipt-header.c`: with a nameless sender, a named one, `SO_PASSCRED` and `recvfrom`, at home, away and shuffled.

## Cost
The copy of the header borrows 72 bytes below the red zone of the thread's stack, as it did already for a call with a control buffer. If they are not mapped, the rest is a `recvfrom` as before.

## Attacks
A second reader compared 70 random calls with their native results, at home, away and shuffled: unix and TCP streams, four buffers, names with no, little or ample room, credentials, descriptors in each part, timeouts and early ends.
That showed [a lost process](short-name-buffer.md), which this fix had caused. Since that was mended, 3 of the 70 differ at home and 6 to 8 when shuffled, against 14 and 37 to 43 at `a224000`: see [receipt-in-pieces](receipt-in-pieces.md).
