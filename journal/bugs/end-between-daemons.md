# A job that ends between two daemons is in neither the log nor the metrics

Found by a model testing the operator's tools. Still open. It breaks M15.

## How it showed
A job lost a process and ended while its home had no daemon. `roam jobs` had both afterwards, but the log had neither line, and
`roam_lost_processes_total` was 0, so no alert would fire.

## Cause
`History::restore` in `crates/daemon/src/history.rs` logs and counts nothing, and a job's file does not say whether a daemon has told of it.

## Test
`tests/cases/end-between-daemons`, which is expected to fail. It passes with `CONTROL=1`.
