# A small process with a large file in memory never leaves

Found by a model testing [the fix of calls that fill memory](filled-inside-call.md), which brought it.

## How it shows
Two workers of 1 MB each allocate 350 MB of a memfd with `posix_fallocate`, and then compute. They share their home's core beside an idle host of 300 MB.
`roam ps` gives each 1 MB, and `roam why` says that the host lacks memory. A file in `/dev/shm` does the same.
With files of 20 MB, or at 1505b09d, a worker leaves at once. So do the children of a parent that has allocated the file.

## Cause
`Record::sample` adds `untouched_file_bytes` to the process's `resident_bytes`, so that home's memory is counted rightly.
Placement takes the same number for the room that a host must have, though the file stays at home.

## Fix
A sample says how much of its memory stays at home. Hosts are asked only for the rest (`Meter::movable_bytes`), and the length of a move is judged by that.
Its host does not expect a guest to grow by the files that it has left. What home counts is as it was, and a process without such a file is placed as before.

## What is left
A sibling that has yet to allocate its file is expected to grow by it on a host too. It starts at home, where it has to make that call anyway, or is tried on a host after 20 s.

## Test
`tests/cases/allocator-stays-home`.
