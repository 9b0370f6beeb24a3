# An upgrade by a symbolic link is ignored

Found by a model testing the operator's tools, at 93e5b235. It breaks M13.

## How it shows
`roam` is a link to a program in a folder of its version, as with GNU Stow. The link is changed, and the daemon gets SIGHUP. It starts the old program again. `roam_upgrade_waiting` stays 0, and the new command hands over to the old.

## Cause
`Versions::new` (`daemon/src/upgrade.rs`) takes the installed program from `current_exe`, which has resolved the link.

## Fix
The daemon remembers the path by which it was started (`AT_EXECFN`), if that leads to its program.

## Test
`tests/cases/linked-upgrade-ignored`, which fails without the fix.
