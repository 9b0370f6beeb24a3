# An ignored signal told a FUSE server to give up a call on a path

## How it showed
A child ended while its parent waited in `mkdir`. The server was told of an interruption, and answered EINTR though it had made the folder. The keeper had the call made again, and it failed with EEXIST.

## Cause
The kernel tells the server whenever its caller has a signal pending, and for a traced process that includes ignored ones.

## Fix
The [cure for `close`](interruptible-server.md) now covers the calls that cannot be made twice: those that make, rename or remove a name, an `open` with `O_EXCL`, and those that create or remove an attribute.
They are made with the ignored signals blocked, and the keeper keeps its interrupts back. Only a walk of the path would tell whether it leads to FUSE, so this goes for any path.

Other calls on paths are still interrupted and made again, which gives the same result.

## Test
`tests/cases/interrupted-mkdir`.

## Cost
On a home with a writable FUSE mount, other than the three that every desktop has, each such call of each job takes two stops (some 130 µs), at home and away. A move waits for the call, and is given up after 2 s.

## What is left
`openat2`, whose flags no filter can read. And in a threaded process at home, a call that could be made again returns the server's EINTR if another thread takes the signal.

## Attacks
The change was read by a second engineer, without a finding. No other file server was tried.
