# A reload makes a long `roam move` fail

Found by a model testing the operator's tools, at 06973583. It breaks Q1 and M13, as 1505b09d does.

## How it shows
A process of 250 MB is moved over 100 Mbit/s, and its home is reloaded. After 10 s `roam move` exits 1 with "the daemon stopped before it had answered". The process arrives 11 s later. A `roam run` waits for those 10 s.

## Cause
`finish_commands` (`daemon/src/upgrade.rs`) takes no new command, waits 10 s for those under way, and then drops them. Unlike `roam wait`, `roam move` does not ask the next daemon.

## Fix
None yet. One to try: let the command ask again, and have a reload not wait for it.

## Test
`tests/cases/reload-fails-move`, expected to fail.
