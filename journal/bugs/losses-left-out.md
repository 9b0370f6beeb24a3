# `roam events --lost` leaves losses out without a word

Found by a model testing the operator's tools. Still open. It breaks U7, U18, U19.

## How it showed
A job lost 201 processes with commands of 50 kB. 167 were listed, and 83 after a reload. Nothing said that the list was short.

## Cause
`LOSS_LIMIT_BYTES` in `crates/home/src/report/file.rs` drops a job's losses beyond 4 MB. `LOSS_LIMIT` in `crates/daemon/src/history.rs` keeps 8,192
for all jobs together, each counting once more for each kB, and the listing never reads the files.

## Test
`tests/cases/losses-left-out`, which is expected to fail. It passes with `CONTROL=1`.
