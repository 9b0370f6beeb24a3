# A resumed `accept` or `recvmsg` looks its descriptor up again

**Mended** by [removing its cause](../cause-vain-wakes.md). What follows is from before that.

It is what the fix of [closed-in-read](closed-in-read.md#what-is-left) has left, and that file has the details.

## How it shows
One thread waits in such a call, and another closes or replaces its descriptor. After a move or an ignored signal the call fails, or goes on with the other file.

## Cause
The call is made again, as it natively is after a stop.

## Why it is not mended
The fix for reads has the keeper make the call in the thread's place, on a duplicate. It cannot do that for a call that makes descriptors, or whose result depends on the caller. No other way has been tried.

## Test
`tests/cases/closed-in-accept`, which is expected to fail.
