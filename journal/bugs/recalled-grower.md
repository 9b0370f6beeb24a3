# A parent that had just grown was frozen for its whole return

## How it showed
`written-during-return` sometimes passed without the fix that it is for. Its process had then been frozen for the whole return, like a small one.

## Cause
Whether a process with [a stale mapping](recalled-parent.md) runs during its return was decided by its host's last report, which is up to 250 ms old. A parent that had grown since saw a lost child late.
`recalled-writer` and `recalled-parent` change the file soon after their parents have grown, and so could have failed by chance.

## Fix
The keeper decides again when the first image gives the true size (`reconsider_freeze` in `home/src/process/moving/mod.rs`).
A process that comes home for a call is still judged by the report.

## Test
`tests/cases/recalled-grower`. Without the fix it failed three times in four, since a report can come just in time.

## Cost
None.
