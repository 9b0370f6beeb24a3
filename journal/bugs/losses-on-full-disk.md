# A job that ends on a full disk never records its last losses

Found by a model trying to break the fix.

## How it showed
With the disk full, a job lost 60 processes and ended. Room was made, and 8 s later the daemon was reloaded. `roam events --lost` had listed 60, and now listed 15: those that fitted in the reserved 64 kB.

## Cause
`JobFile::finish` in `crates/home/src/report/file.rs` drops the unwritten entries, writes the end into its reserved room, and reports success. So the daemon, which has the losses, never writes them.

## Fix
The keeper still writes the end, but reports failure if it left anything out. The daemon then adds the missing losses behind the end, and tries until the disk takes them. A reader goes on past the end while it has fewer losses than the end counts.

## Test
`tests/cases/losses-on-full-disk`.

## Cost
A starting daemon reads the timelines of such jobs too.

## What was rejected, and what is left
Holding the end back until the losses fit would cost the job's status at a restart. For a restart before there is room, see [reload-while-disk-full](reload-while-disk-full.md).
