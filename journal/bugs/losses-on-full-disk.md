# A job that ends on a full disk never records its last losses

Found by a model trying to break the fix. Still open.

## How it showed
With the disk full, a job lost 60 processes and ended. Room was made, and 8 s later the daemon was reloaded. `roam events --lost` had listed 60, and now listed 15: those that fitted in the reserved 64 kB.

## Cause
`JobFile::finish` in `crates/home/src/report/file.rs` drops the unwritten entries, writes the end into its reserved room, and reports success. So the daemon, which has the losses, never writes them.

## Test
`tests/cases/losses-on-full-disk`, which is expected to fail. It passes with `CONTROL=1`.
