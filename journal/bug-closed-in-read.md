# A resumed read looks its descriptor up again

**Open.**

## How it shows
One thread is blocked in a read, and another gives the descriptor's number to another file. After a move or an ignored signal, the read takes that file's bytes. If the number is only closed, it fails with EBADF.
The same goes for `sendmsg` and for writes to a terminal.

## Cause
As in [closed-in-write](bug-closed-in-write.md): the call is made again, as it natively is after a stop.

## Why it is not mended
No fix has been tried yet. The keeper would need its duplicate before the close, so every read or every close of a threaded process at home would have to stop. It would then have to read in the thread's place, and keep the bytes if a handler came first.

## Test
`tests/cases/closed-in-read`, which is expected to fail.
