# The keeper held every mapped file until the job ended

## How it showed
A job that needed 8 MB at a time filled a disk of 100 MB with files that it had unmapped and removed.

## Cause
The table of hashes kept two descriptors for each file, and a deputy never dropped its watches.

## Fix
A hash and its inotify watch now hold no descriptor. A `Source` holds one, with `O_PATH`, and opens the file only while it is hashed or fetched. Three things own sources:
the ranges that a body maps, which `munmap`, the end of the program and a return let go; a move under way; and a log of `--recover`, until its next image.

A log that keeps over 64 MB of deleted files, or any unmapped file once the job's take a quarter of the keeper's descriptors, is given up. That brings a new image soon.

## Test
`tests/cases/deleted-scratch`, and `pinned-scratch` for `--recover`.

## Cost
The answer to a `munmap` of a file passes the tracing thread, and each fetch opens its file. A process whose log was given up cannot be recovered until its next image.
