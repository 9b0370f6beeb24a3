# An upgrade by a symbolic link is ignored

Found by a model testing the operator's tools, at 93e5b235. It breaks M13.

## How it shows
`roam` is a link to a program in a folder of its version, as with GNU Stow. The link is changed, and the daemon gets SIGHUP. It starts the old program again. `roam_upgrade_waiting` stays 0, and the new command hands over to the old.

## Cause
`Versions::new` (`daemon/src/upgrade.rs`) takes the installed program from `current_exe`, which has resolved the link.

## Fix
None yet.

## Test
`tests/cases/linked-upgrade-ignored`, which is expected to fail. It passes with `CONTROL=1`.
