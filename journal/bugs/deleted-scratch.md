# The keeper held every mapped file until the job ended

## How it showed
A job that needed 8 MB at a time filled a disk of 100 MB with files that it had unmapped and removed.

## Cause
The table of hashes kept two descriptors for each file, and a deputy never dropped its watches.

## Fix
A hash and its inotify watch now hold no descriptor. A `Source` holds one, with `O_PATH`, and opens the file only while it is hashed or fetched. Three things own sources:
the ranges that a body maps, which `munmap`, the end of the program and a return let go; a move under way; and a log of `--recover`, until its next image.

A log that keeps over 64 MB of deleted files, or any unmapped file once the job's take a quarter of the keeper's descriptors, is ended by a new image at once. If that fails, or the process maps another file first, it comes home.

## Test
`tests/cases/deleted-scratch`, and `pinned-scratch` for `--recover`.

## Cost
The answer to a `munmap` of a file passes the tracing thread, and each fetch opens its file. Under `--recover`, a process that gets through scratch files takes more images, or comes home.

## Attacks
Such a log was at first given up, so a process that used to be recovered was lost until its next image (`tests/cases/replay-after-scratch`). It is now kept until something replaces it.

SQLite with mapped databases, `dlopen` of a library that is rewritten in place, and private mappings of files that shrink and grow gave native results on disk, tmpfs and overlayfs: away, under `--shuffle` and under `--recover`.
