# A mistake in the settings makes a node forget its upgrade

Found by a model testing the operator's tools, at 1505b09d.

## How it shows
A node awaits an upgrade. Its settings have a wrong line at a SIGHUP, or at the moment when its last job ends. The line is taken out again. The empty node keeps the old protocol until the next reload, and `roam_upgrade_waiting` is 0.

It breaks M4 (a wrong line "changes nothing") and M13.

## Cause
`choose_successor` in `daemon/src/upgrade.rs` clears `awaited` before the check, and any error leaves it so.

## Fix
The node goes on waiting. Once it is empty it tries every 5 s, and logs each different refusal once.

## Test
`tests/cases/wrong-line-ends-upgrade`. Before the fix it failed 3 of 3 runs, and passed with `CONTROL=1`.
