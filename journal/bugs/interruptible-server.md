# A move or an ignored signal made a FUSE server give a write or a close up

## How it showed
On a FUSE file system whose server honours interruptions, writes came up short and `close` failed with the data unsaved, in a program that has no handlers.

## Cause
The kernel tells the server whenever its caller has a signal pending, and for a traced process that includes ignored signals and the keeper's interrupts. Short transfers were resumed on pipes, sockets
and devices, but never on plain files. A `close` cannot be made again at all, since its descriptor is gone.

## Fix
A short read or write of a FUSE file goes on where it stopped, also by `pread` and `pwrite`, unless it has reached the limit on a file's size.

A job that starts with such a file system mounted writable also stops at `close`, `dup2` and `dup3`. If the descriptor is a FUSE file's and open for writing, the call is made with the ignored signals
blocked, and the keeper keeps its interrupts back until it has returned. Only a loss or a fatal signal does not wait.

## Test
`tests/cases/interruptible-server`, and `tests/cases/interruptible-close` for `close`, `dup2` and `pwrite`.

## Cost
On a home with a writable FUSE mount, other than the three that every desktop has, each close of each job takes a stop (some 60 µs), at home and away. A move waits for such a close, and is given up after 2 s.

## Attacks
The change was reviewed, and its tests were repeated. That found nothing. No further program was written for it.
