# A reload that changes `socket` cuts the daemon off from running jobs

Found by a model testing the operator's tools, at 8b984cf8.

## How it shows
The check passes and the daemon starts anew. `roam guests` and `roam ps` are then empty. `roam drain --shutdown` exits 0 with the guest still there, and the power-off ends it by SIGPWR.
`roam confirm-reload` also fails at once, with "no daemon is running", although the reload takes place.

It breaks T1, T8 and M9.

## Cause
Keepers and runners look for the daemon only at the path in their spec. `confirm_reload` does not wait for a socket that is yet to be made.
By reading, not run: the unit's `roam drain --shutdown`, `roam-sleep.service` and `before-network-sleeps` know only the default path. So with this setting no shutdown or suspend would move guests off, even without a reload.

## Fix
A daemon with jobs or guests refuses such a reload, and goes on as it was. `confirm-reload` waits for a socket that is not there yet.
A restart cannot be refused, so runners now take the call of a shutdown at one place, whatever `socket` is (`tests/cases/restart-moves-socket`).
After such a restart the daemon still lists none of the earlier jobs and guests, which is the limit that the file of settings states.
The units have [a fix of their own](units-ignore-socket.md).

## Test
`tests/cases/reload-moves-socket`. Before the fix it failed 3 of 3 runs, and passed with `CONTROL=1`.
