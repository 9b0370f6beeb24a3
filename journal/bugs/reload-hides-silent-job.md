# After a reload, `roam ps` leaves out a silent keeper's job without a word

Found by a model testing the operator's tools, at 06973583. It breaks M14, as 1505b09d does.

## How it shows
A keeper is stopped, and `roam ps` names its job as unanswered. After a reload it prints an empty table, while `roam jobs` has the job as running.

## Cause
`processes` (`daemon/src/commands.rs`) knows only the keepers that have come to this daemon.

## Fix
None yet. One to try: count the jobs of `History::unheard` as silent.

## Test
`tests/cases/reload-hides-silent-job`, expected to fail.
