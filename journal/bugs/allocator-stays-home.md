# A small process with a large file in memory never leaves

Found by a model testing [the fix of calls that fill memory](filled-inside-call.md), which brought it. Still open.

## How it shows
Two workers of 1 MB each allocate 350 MB of a memfd with `posix_fallocate`, and then compute. They share their home's core beside an idle host of 300 MB.
`roam ps` gives each 1 MB, and `roam why` says that the host lacks memory. A file in `/dev/shm` does the same.
With files of 20 MB, or at 1505b09d, a worker leaves at once. So do the children of a parent that has allocated the file.

## Cause
`Record::sample` adds `untouched_file_bytes` to the process's `resident_bytes`, so that home's memory is counted rightly.
Placement takes the same number for the room that a host must have, though the file stays at home.

## Test
`tests/cases/allocator-stays-home`, which is expected to fail. With `MB=20` it passes.
