# An ignored signal makes a read fail, if another process has given the socket its timeout

**Mended** by [removing its cause](../cause-vain-wakes.md). What follows is from before that.

## How it shows
In a threaded process at home, such a read failed with EINTR within a few rounds. By reading, a socket that comes in a message with its timeout set is exposed too.

## Cause
Reads are [watched](resized-window.md) once the process is known to have a socket with a timeout. The keeper learns that from its descriptors and its own `setsockopt`.

## Why it is not mended
A sender outside the job makes no call that the keeper sees. So an attempt watched the reads of every threaded process that has any socket. The case passed 5 times in 5.
But a filter cannot tell descriptors apart, so each read of such a process took 162 µs instead of 0.4, and its children inherit that. It would slow most threaded programs, and still miss a socket that is made or received later. So it was left out.

## Test
`tests/cases/timeout-set-by-another`, which is expected to fail.
