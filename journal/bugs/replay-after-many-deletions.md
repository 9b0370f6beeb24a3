# Files that ended processes had deleted cost a living one its recovery

## How it showed
A worker that had read and deleted 2 MB could not be recovered once its predecessors had deleted 64 MB.

## Cause
Home kept the smallest 64 MB of the deleted files that any process of the job had ever been lent.

## Fix
Each piece of a log names the cached files that it reads, and the log pins those until a later image is stored or the process has ended. Pinned files have the first claim on the 64 MB.
The rest goes to those that were lent last, since the news of their reads may be on its way.

## Test
`tests/cases/replay-after-many-deletions`.

## Cost
Protocol: a piece of a log has a list of files.

## Attacks
A second reader only read the fix, and found nothing.
