# An ignored signal makes a read fail, if another process has given the socket its timeout

**Open.**

## How it shows
In a threaded process at home, such a read failed with EINTR within a few rounds. By reading, a socket that comes in a message with its timeout set is exposed too.

## Cause
Reads are [watched](bug-resized-window.md) once the process is known to have a socket with a timeout. The keeper learns that from its descriptors and its own `setsockopt`.

## Why it is not mended
No fix has been written. A sender outside the job makes no call that the keeper sees. So the only exact cure is to watch every read of every threaded process, at two stops each.

## Test
`tests/cases/timeout-set-by-another`, which is expected to fail.
