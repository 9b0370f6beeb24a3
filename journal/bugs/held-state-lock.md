# Any user could keep the daemon from starting

## How it showed
A user queued for a `flock` on `/var/lib/roam/last-job`, got it at the next restart, and no daemon started while he held it.

## Cause
The daemon locked that file to keep a second daemon out, and everyone could read it. `flock` needs no more.

## Fix
The lock is on a new file, `lock`, of mode 0600. Changing the old file's mode would not do on an upgraded node, where a user may have it open already.
The other locks of the daemon, the authority and the cache are in folders of mode 0700.

## Test
`tests/cases/held-state-lock`.

## Cost
One more file in the state folder.

## Attacks
A user can still lock the state's folder, `roster` and the socket's folder, but the daemon locks none of them. Nothing was found.
