# A resumed write to a Unix socket missed its end

## How it showed
A thread was blocked in a write to a Unix socket, and had been woken by an ignored signal. After a `shutdown` of that direction it hung for ever. If the reader closed instead, it got SIGPIPE, where natively the call fails with ECONNRESET.

## Cause
The fix of [closed-in-write](closed-in-write.md) caused it. The keeper waits for room with `epoll`, which does not tell of such a shutdown. And each of its tries is a new call, for which Linux has other answers than for one that is waiting.

## Fix
While it waits on a Unix socket, the keeper sends no bytes every 250 ms, which fails after a shutdown. The thread then gets the socket's error, or else EPIPE, and no signal.

## Test
`tests/programs/regressions/shut-down-in-write.c`.

## Cost
Such a write ends up to 250 ms late, and wakes the keeper four times a second meanwhile.
