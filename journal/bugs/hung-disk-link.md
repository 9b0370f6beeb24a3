# A symbolic link on a hung disk stopped a whole job

Found by reading ([journal](stalled-home-disk.md)).

## How it showed
One guest followed a link on a local disk that hung. Its parent, which needed nothing of that disk, stood still too.

## Cause
The file cache reads links under a lock that the link threads need. It took care to look up only names that were in memory, but the text of a link of 60 bytes or more is in a block of its own.

## Fix
If a link has a block, the cache first follows it with `RESOLVE_CACHED`. If that would have to wait, the path gets no lease this time, and the deputy makes the call.

## Test
`tests/cases/hung-disk-link`.

## Cost, and what is left
A `statx` for each link that the cache meets. A link with a block gets no lease until something has followed it to its end at home, nor if it leads to a server.
The keeper could also wait for a page of roam's own program. [That is mended](hung-program.md).
