# A copy within one file comes up short at an ignored signal or a move

**Mended** by [removing its cause](../cause-vain-wakes.md). What follows is from before that.

## How it shows
A `copy_file_range` that appended a file of 64 MB to itself copied 7 MB. The count is true, so a program that loops gets all.

## Cause
The keeper does not take such a call up again. Linux ends the copy where the file ended as the call began, and the copy may have moved that end.

## Why it is not mended
The old length is gone by the time of the wake-up, so the keeper has to see the call begin. In an attempt the job's filter stopped each `copy_file_range` and `sendfile`, and one within a file was made [as a close on FUSE is](interruptible-server.md), with nothing to wake it.
The case passed 5 times in 5. But a small copy between two files took 94 µs instead of 1.3, and `cp` and `cat` make such calls for each file. A move would also wait for the whole copy, and a process that cannot come home for 20 s ends by SIGPWR.
That is worse than a short count, which the manual allows, so it was left out.

## Test
`tests/cases/copy-within-file`, which is expected to fail.
