# A shutdown misses a guest once `/run` has become writable

Found by a model trying to break the fix of [read-only-run-takes-no-guest](read-only-run-takes-no-guest.md). Before that fix such a host took no guest.

## How it shows
A guest comes to a host whose `/run/roam` is read-only. That is then remounted for writing, and the daemon is stopped. `roam drain --shutdown` succeeds and leaves the guest there, to be lost with the host.
The guest leaves if the folder stays read-only, or if the daemon runs.

## Cause, from reading
The runner chose its folder when it started. `vacate` looks beside `socket` only if the usual folder is read-only now, or `$ROAM_SOCKET` is set.

## Test
`tests/cases/remounted-run-hides-guest`, expected to fail. It failed 8 of 8 runs.
