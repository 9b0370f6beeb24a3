# A purge fails if the cache is a mount point, and leaves the node's key

Found by a model testing the operator's tools, at 1505b09d.

## How it shows
`/var/cache/roam` is a tmpfs or a disk of its own. `dpkg --purge roam` fails with "Device or resource busy", and leaves `node.key`, `node.pem` and the charter. The machine is a member again as soon as the package is installed.
A purge that succeeds still leaves a `NODE.pending.key`, and by reading any folder that the settings have moved.

It breaks M18.

## Cause
`packaging/debian/postrm` has `set -e`, and removes the folders themselves before the identity.

## Fix
A folder that cannot be removed no longer ends the script, and pending keys go too. Folders that the settings have moved stay, since they may hold other things.

## Test
`tests/cases/purge-beside-mounted-cache`. Before the fix it failed 3 of 3 runs, and passed with `CONTROL=1`. The real package under `dpkg --root` did the same.
