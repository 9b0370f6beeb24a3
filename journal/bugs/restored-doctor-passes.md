# The doctor passes a restored first machine that is alone

Found by a model testing the operator's tools, at 8b984cf8.

## How it shows
In a cluster with `--lifetime`, the first machine is restored from a backup that is older than a lifetime, and reaches no member. `roam doctor` exits 0 with "others up: 0; down: 0".

It breaks M16, and the manual: "`roam doctor` fails until it hears one".

## Cause
`doctor::cluster::peers` takes the members from `Authority::members`, which leaves out those whose recorded certificate has expired. The renewals are not in the backup, and the roster is not looked at.

## Fix
The doctor also counts the nodes of the roster.

## Test
`tests/cases/restored-doctor-passes`. Before the fix it failed 3 of 3 runs, and passed with `CONTROL=1`.
