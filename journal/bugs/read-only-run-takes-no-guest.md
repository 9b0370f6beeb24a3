# A host with a read-only `/run` takes no guest

Found by a model testing the operator's tools, at 06973583. It breaks T8 and M16. 1505b09d does not have it.

## How it shows
A node cannot write in `/run/roam`, as in a container with a read-only root, and its `socket` is elsewhere. The daemon runs and `roam doctor` passes. Each runner ends with "listening for a shutdown: Read-only file system".

## Cause
The runners' sockets for a shutdown used to lie beside `socket`. They were then always in `/run/roam/daemon.runners` (`net/src/local/last_call.rs`), so that they outlast a change of that setting.

## Fix
Only where that folder is read-only, a runner listens beside `socket` again. `roam drain --shutdown` looks in both places. It takes `socket` from `$ROAM_SOCKET`,
or from the settings if the folder is read-only. It does not read them otherwise, since their disk may hang.

## What is left
On such a host, a shutdown misses the runners from before a restart that changed `socket`.

## Test
`tests/cases/read-only-run-takes-no-guest`.
