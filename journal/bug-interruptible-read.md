# An ignored signal makes a read of a FUSE file fail in a threaded process

**Open.**

## How it shows
The read fails with EINTR, if the server honours interruptions and another thread takes the signal. So can the other calls that could be made twice, such as `stat`.

## Cause
The server is told of any pending signal. The keeper has such a call made again when its thread stops for the signal, and [this one does not stop](ignored-signals.md).

## Why it is not mended
No fix has been written. A filter cannot tell which file system a call reaches, so every read and every call on a path would need two stops, in each threaded process on a home with such a mount.

## Test
`tests/cases/interruptible-read`, which is expected to fail.
