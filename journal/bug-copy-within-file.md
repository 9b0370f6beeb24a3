# A copy within one file comes up short at an ignored signal or a move

**Open.**

## How it shows
A `copy_file_range` that appended a file of 64 MB to itself copied 7 MB. The count is true, so a program that loops gets all.

## Cause
The keeper does not take such a call up again. Linux ends the copy where the file ended as the call began, and the copy may have moved that end.

## Why it is not mended
No fix has been written. The old length is gone by the time of the wake-up. To know it, each `copy_file_range` and `sendfile` of every job would have to stop at its entry.

## Test
`tests/cases/copy-within-file`, which is expected to fail.
