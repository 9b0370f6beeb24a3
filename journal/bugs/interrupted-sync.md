# An ignored signal made a FUSE server give an `fsync` up

## How it showed
A program with no handlers synced a file while its children ended. The server saw an interruption, gave the sync up and failed all later ones.

## Cause
As for [a close](interruptible-server.md): the kernel tells the server of any pending signal, and a traced process has ignored ones pending too. Making the call again does not undo what the server has done.

## Fix
`fsync`, `fdatasync`, `ftruncate` and `fallocate` of a FUSE file are now made as a close is: with the ignored signals blocked, and the keeper's interrupts kept back.

## Test
`tests/cases/interrupted-sync`.

## Cost
On a home with a writable FUSE mount, each of those calls takes a stop (some 60 µs). A move waits for one on a FUSE file, and is given up after 2 s.

## What is left
Calls that name a path, such as `rename`, are still exposed. The keeper could tell their file system only by asking its server.

## Attacks
A threaded process made all four calls on a private FUSE mount for 1.5 s under a stream of ignored signals, at home, away and through 63 moves. Each had its native result. That server syncs nothing, so none of them waited.
