# A guest cannot come back from a disk that has filled up

Found by a model testing the core.

## How it showed
A guest goes to its host's disk for the owner's memory, and home has no room for it. It runs a handler there, which uses 4 MB at the start of an array for the first time. Then the disk fills up, and the owner frees his memory. 45 s later the guest still stands still on an idle host, whose log has some 150 times "a guest cannot use the disk: No space left on device". `roam why` blames memory. It goes on once the disk has room.

It failed 4 runs of 4. With `CONTROL=1`, which leaves the disk its room, it passed 4 of 4. It also goes on if the new pages are at the array's end, since the chunks that come back earlier have freed room by then.

## Cause
By reading: `page_in` (`host/src/body/paging.rs`) first writes a chunk's changed pages to the page file. A page that was empty is a hole there, for which nothing is reserved. The step is refused and tried again, and no other chunk may come back before it.

## State
Open. `tests/cases/stuck-on-full-disk` shows it, and is expected to fail.
