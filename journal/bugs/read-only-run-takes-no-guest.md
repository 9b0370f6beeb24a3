# A host with a read-only `/run` takes no guest

Found by a model testing the operator's tools, at 06973583. It breaks T8 and M16. 1505b09d does not have it.

## How it shows
A node cannot write in `/run/roam`, as in a container with a read-only root, and its `socket` is elsewhere. The daemon runs and `roam doctor` passes. Each runner ends with "listening for a shutdown: Read-only file system".

## Cause
The runners' sockets for a shutdown used to lie beside `socket`. They are now always in `/run/roam/daemon.runners` (`net/src/local/last_call.rs`), so that they outlast a change of that setting. Nothing checks that folder.

## Fix
None yet. One to try: check the folder with the settings, or fall back to one beside `socket`.

## Test
`tests/cases/read-only-run-takes-no-guest`, expected to fail.
