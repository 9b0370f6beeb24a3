# A mistake in the settings makes a node forget its upgrade

Found by a model testing the operator's tools, at 1505b09d. Still open; no fix has been tried.

## How it shows
A node awaits an upgrade. Its settings have a wrong line at a SIGHUP, or at the moment when its last job ends. The line is taken out again. The empty node keeps the old protocol until the next reload, and `roam_upgrade_waiting` is 0.

It breaks M4 (a wrong line "changes nothing") and M13.

## Cause
`choose_successor` in `daemon/src/upgrade.rs` clears `awaited` before the check, and any error leaves it so.

## Test
`tests/cases/wrong-line-ends-upgrade`, which is expected to fail. It failed 3 of 3 runs, and passes with `CONTROL=1`.
