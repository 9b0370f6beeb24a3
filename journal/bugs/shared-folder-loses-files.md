# The daemon deletes users' files in a folder that it shares

Found by a model testing the operator's tools. It broke P18, T8.

## How it showed
With `cache` and `state` set to a folder that users write to, a reload deleted a user's `<SHA-256>.h5` and `jobs/17`. The check had called the
settings good.

## Cause
`prepare` in `crates/daemon/src/cache.rs` removes each file whose stem is 64 hexadecimal digits, whoever owns it, as an earlier version's. `read_all`
in `job_files.rs` removes each numbered file in `jobs` that it cannot parse, without checking that the folder is roam's own. Runners do check theirs
(`make` in `crates/host/src/transfer/files.rs`).

## Fix
The sweep of the cache was for versions before 0.1.0, and is gone. A state folder is refused if a user owns one of the names that roam needs in it, and the daemon makes its subfolders as it starts. A numbered file is removed only if it begins as a job's does.
Refusing every folder that users can write to would have stopped daemons that work today.

## Cost
A daemon whose `state` has such a name does not start.

## Test
`tests/cases/shared-folder-loses-files`.
