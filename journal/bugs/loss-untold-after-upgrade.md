# After a restart into another protocol, losses are not logged or counted

Found by a model testing the operator's tools, at 1505b09d.

## How it shows
Home's daemon is restarted into another protocol under a job, which then loses a process with its host. `roam events --lost` is empty for as long as the job runs. The log never has the loss, and `roam_lost_processes_total` stays 0, so the alert never fires.

It breaks M15 and R4.

## Cause
`watch_unheard_jobs` in `daemon/src/endings.rs` reads the job's file only once its keeper has gone, and then passes the losses to `History::keep`, which is for events that are no news. `restore_history` calls `tell_event` for the same kind of loss.

## Fix
The file of an unheard job is read whenever it has grown, and a loss that the daemon lacks is logged and counted. The cost is one more reading of the file for each change.

It was wrongly guessed that any loss between two daemons is hidden too. A keeper of the same protocol sends it later, and the draft counted it twice. `tests/cases/loss-between-daemons` guards against that.

## Test
`tests/cases/loss-untold-after-upgrade`. Before the fix it failed 3 of 3 runs, and passed with `CONTROL=1`.
