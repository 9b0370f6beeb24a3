# A running job counts as killed once its file has been copied

Found by a model testing the operator's tools. Still open. It breaks U5, U6, U7, U14, T8.

## How it showed
After the copy and a reload, `roam wait` gave 137 at once, `roam events --lost` listed the living processes, and `roam kill` said that the job had
ended. The job went on and ended with 0, and `roam wait` still gave 137.

## Cause
`read` in `crates/daemon/src/job_files.rs` takes a file without a lock for that of a dead keeper, and the keeper has locked the old inode. When the
keeper connects, `History::hear_from` does not remove the job from `finished` or `unfinished`. `find_job` prefers that row, and `finish_job` drops the
true end as told twice.

## Test
`tests/cases/moved-state-ends-job`, which is expected to fail. It passes with `CONTROL=1`.
