# A file that was written through a mapping kept its old hash

## How it showed
Each new process that mapped a checkpoint got the copy that the first one had got.

## Cause
A hash was reused while neither inotify nor the file's times showed a write. A write through a mapping raises no event, and changes the times only at the first write to a clean page. On tmpfs it may never.

## Fix
A hash is remembered only if the next write will be noticed (`Files::watch`):
- on a local disk, if the file has no writer when it is read, so that any later one starts from clean pages;
- on tmpfs, under a guard, which hears of every writer that opens or closes it;
- where writers cannot be counted (NFS, FUSE, overlayfs), after the file has been written back.

Root's files under `/usr` are taken to be replaced and never rewritten, as before.

## Test
`tests/programs/regressions/stale-mapping.c` and `later-writer`. The readers in the first [now stay at home](mapped-both-ways.md) until its last step, so `stale-copy` does the same with a writer outside the job, and checks that they stay away.

## Cost
A file that has a writer is hashed again for each mapping and each move. Any other is opened once more in each job, and on tmpfs for each mapping. A process with a private mapping on tmpfs comes home when somebody opens that file for writing.

## Attacks
The programs that were tried on [truncated-map](truncated-map.md) found nothing here.
