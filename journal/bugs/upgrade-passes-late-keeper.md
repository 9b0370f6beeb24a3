# A node switches protocol under a job whose keeper is late

Found by a model testing the operator's tools, at 06973583. It breaks M13, as 1505b09d does.

## How it shows
A home awaits an upgrade for a running job, and is reloaded for a new setting. The job's keeper is stopped for 2.5 s. A second after the reload the node switches. From then on the job can get no new host, and is missing from `roam ps`.

## Cause
`is_without_jobs` (`daemon/src/upgrade.rs`) gives keepers and runners one second to come back to a new daemon, and then counts only those that have. By the code, a late runner is passed in the same way.

## Fix
None yet. One to try: also wait for the jobs of `History::unheard` that are no orphans, and for runners that still have their sockets.

## Test
`tests/cases/upgrade-passes-late-keeper`, expected to fail.
