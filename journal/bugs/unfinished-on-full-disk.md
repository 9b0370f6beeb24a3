# A full disk after a power cut costs the list of unfinished processes

Found by a model trying to break the fix.

## How it showed
A home lost its power, and booted with a full disk. `roam events --lost` listed 20 unfinished processes. Room was made, and after a reload it listed none. The last release keeps all.

## Cause
If the list does not fit, `close` in `crates/daemon/src/job_files.rs` drops it, writes the job's end into its reserved room, and reports success. `write_end` in `endings.rs` then removes the roll, which was the only copy.

## Fix
`close` fails as long as it has left anything out, so the roll stays and the daemon tries again. The end waits for the list, since the roll is read only for a job without an end.

## Test
`tests/cases/unfinished-on-full-disk`, and `keeper-dies-on-full-disk`, which also reloads while the disk is full.

## Cost
After a reload on the full disk, a killed keeper's job has the status "unknown".

## What was rejected
The first draft wrote the end at once and the list behind it, as for [losses](losses-on-full-disk.md). By reading, a reload between the two would still have removed the roll.
The second left out the processes that `read` already gave, and so wrote none: `read` takes them from the roll.
