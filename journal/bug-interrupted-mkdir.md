# An ignored signal tells a FUSE server to give up a call on a path

**Open.**

## How it shows
A child ends while its parent waits in `mkdir`. The server is told of an interruption, and answers EINTR though it has made the folder. The keeper has the call made again, and it fails with EEXIST.

## Cause
The kernel tells the server whenever its caller has a signal pending, and for a traced process that includes ignored ones.

## Why it is not mended
The [cure for `close`](bug-interruptible-server.md) stops the call and blocks the ignored signals. For calls on paths it would cost a stop at nearly every call of every job on such a home, since only a walk of the path tells whether it leads to FUSE.

## Test
`tests/cases/interrupted-mkdir`, which is expected to fail.
