# The daemon deletes users' files in a folder that it shares

Found by a model testing the operator's tools. Still open. It breaks P18, T8.

## How it showed
With `cache` and `state` set to a folder that users write to, a reload deleted a user's `<SHA-256>.h5` and `jobs/17`. The check had called the
settings good.

## Cause
`prepare` in `crates/daemon/src/cache.rs` removes each file whose stem is 64 hexadecimal digits, whoever owns it, as an earlier version's. `read_all`
in `job_files.rs` removes each numbered file in `jobs` that it cannot parse, without checking that the folder is roam's own. Runners do check theirs
(`make` in `crates/host/src/transfer/files.rs`).

## Test
`tests/cases/shared-folder-loses-files`, which is expected to fail. It passes with `CONTROL=1`.
