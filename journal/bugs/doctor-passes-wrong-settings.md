# The doctor passes settings with which no daemon can start

Found by a model testing the operator's tools, at 8b984cf8.

## How it shows
With a `name` that is not the certificate's, or an `address` that the machine lacks, `roam doctor` exits 0 while the earlier daemon runs. `roam daemon --check` refuses both.

It breaks M16.

## Cause
`doctor::examine` calls `Settings::with_file`, but not `preflight::check`.

## Fix
On a member, the doctor makes the daemon's own check.

## Test
`tests/cases/doctor-passes-wrong-settings`. Before the fix it failed 3 of 3 runs, and passed with `CONTROL=1`.
