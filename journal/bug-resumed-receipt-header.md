# A `recvmsg` that is cut in two leaves a part of its header wrong

**Open.**

## How it shows
A `recvmsg` with `MSG_WAITALL` has received some of its bytes, and is then woken by an ignored signal or a move. The data are right, but:

- if it has no control buffer and the rest brings descriptors, `MSG_CTRUNC` is missing;
- after a move, `msg_namelen` can keep the value that it had before the call, and `msg_flags` too.

It was found in an attack on [passed-stat-file](bug-passed-stat-file.md), and 6753109 does the same.

## Cause
By reading: without a control buffer the rest is made as a `recvfrom`, which has no flags to report (`Interrupted::rest`). The cause of the second part has not been looked for. Probably what the first part
wrote to the header stays behind in the deputy's scratch memory.

## What was tried
Nothing yet. The rest could always be a `recvmsg` on a copy of the header, as it is with a control buffer.

## Test
`tests/cases/resumed-receipt-header`, which is expected to fail.
