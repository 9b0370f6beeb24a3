# A sleep gets an earlier call's deadline

Found by a model trying to break the fix of [parted notes](../cause-parted-notes.md).

## How it showed
A guest's `nanosleep` whose `timespec` lies in shared memory returns 0 as soon as the process is moved: sleeps of 500 ms took as little as 22. If that structure is also given for the time left, it can be left changed. With private memory both are right. b1890f55 has it too.

## Cause
`lay_out` in `home/src/calls/slot.rs` reads a timeout only from the packet, and a pointer into shared memory is handed on as it is. `Entry::of_posted` then gives nothing, and `Thread::entry` keeps the deadline of an earlier call. `Interrupted::of` copies that into the note without comparing the entry's call.

## Fix
`Entry::of_posted` gives an entry for every call with a timeout, so one that cannot be read displaces the earlier deadline too. A time outside the packet is read from the deputy before the call is posted, as is the room for the time left. Their pages are faulted in first, so that a hung file server holds up no other process.
Reading it only at the interruption would not do: the kernel has by then written the time left, perhaps over the request.

**Cost.** Such a call is posted by the process's task, since a link thread cannot read the deputy. That was not measured.

`tests/cases/shared-sleep-ends-early` shows it.
