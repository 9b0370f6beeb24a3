# A private mapping missed stores by a process outside the job

## How it showed
A tool changed a table through a shared mapping, and ended. A guest that had the table mapped privately went on seeing the old contents.

## Cause
inotify does not tell of stores, and the job's filter shows [only the job's own mappings](mapped-both-ways.md).

## Fix
The watch now also tells when a writer has closed the file, which Linux reports once its mappings have gone too. If the file's time of modification has changed since it was copied, it counts as changed, and whoever has a copy comes home.
That time is compared so that workers which merely open a table for writing do not bring each other home as they end.

## Test
`tests/cases/stored-from-outside`.

## Cost
A `touch` of a mapped file now brings its guests home once.

## What is left
Nothing tells of a store while the writer keeps its mapping (`tests/cases/still-stored-from-outside`). Only the first store to each clean page reaches the kernel at all, and that raises no event.
So the only exact way is to keep a process at home while any other has its file open for writing. Linux tells that only by refusing a lease, and taking one after each open of each library would
[fail other programs' opens](nonblocking-open.md). That would trade one wrong answer for a commoner one.

That time also shows nothing on tmpfs (where a file that has settled is guarded by leases instead), on a file server, for a page that the writer had dirtied before the copy was made,
or before Linux 6.13 for a store in the same tick as the file's last change.

## Attacks
Eight workers opened a table for writing, changed private mappings of it and ended one after another. None was brought home. A second reader found that the change to `two-mappings.c` leaves its old uses as they were.
