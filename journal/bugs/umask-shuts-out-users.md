# A strict umask shuts users out of the daemon

Found by a model testing the operator's tools, at 93e5b235. It breaks M16, and the manual's "Without systemd, start `roam daemon` yourself".

## How it shows
Root starts the daemon under `umask 077`. Each user is told that no daemon answers, with "Permission denied". `roam doctor` passes. Guests run.

## Cause
`Listeners::bind` makes the socket's folder with mode 755, from which the mask takes its part. The daemon never sets a mask of its own.

## Fix
The daemon sets the mask 022, which is what it has under systemd. A folder that exists already keeps its mode.

## Test
`tests/cases/umask-shuts-out-users`, which fails without the fix.
