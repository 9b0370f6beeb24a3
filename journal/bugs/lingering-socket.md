# A socket that lingered stalled its whole job

## How it showed
A process ended while one of its threads was in a write to a TCP socket with `SO_LINGER`. Its job then stood still for the 20 s that it had set, at home and away.

## Cause
The fix of [closed-in-write](closed-in-write.md) caused it. The keeper's duplicate was the socket's last descriptor, and the tracing thread closed it. Linux spares only a process that is ending that wait.

## Fix
The duplicate of such a socket is closed on a thread of its own. The tracing thread waits up to 20 ms for that, so that the program's own close is still the last if it comes later.

## Test
`tests/programs/regressions/lingering-socket.c`.

## Cost
A thread is started for each write that a threaded process makes to such a socket at home.
