# A request for room died with the daemon that had it

Found by [the check from outside](../outside-check.md).

## How it showed
Home's daemon was killed while it asked a host for room. The next daemon was up at once, but the program under `--on` waited 15 s. So could a recovery.

## Cause
The keeper sent its request once, and waited until its patience was over.

## Fix
It asks each daemon in turn until one answers (`LineSender::keep_asking`). While there is none it queues nothing, so a new daemon gets no requests that were given up long ago.

## Test
`tests/cases/start-waits-for-daemon`.

## Cost
Room that the dead daemon had obtained stays reserved until it lapses, as before.
