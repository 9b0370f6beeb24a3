# An ignored signal made a FUSE server give up a close by `close_range`

## How it showed
The server was interrupted while it stored the file, and the data were lost. The call reports no error.

## Cause
The [cure for `close`](interruptible-server.md) goes by the one descriptor that a call names.

## Fix
In a job that can write to FUSE, every `close_range` is made with the ignored signals blocked, as [a `mkdir`](interrupted-mkdir.md) is.

## Test
`tests/cases/interruptible-range`.

## Cost
Two stops for each `close_range` of such a job.

## What is left
The close that `exec` makes [was mended later](interruptible-exec.md).

## Attacks
Python ran commands and closed ranges on such a mount, at home, away and shuffled. No child and no thread was left with a blocked signal. With several threads, [some closes were still interrupted](interruptible-among-threads.md), plain ones too.

## Second reading of the test
`interruptible-close.c` changes only if `BY_RANGE` is defined, which its own case does not do. So that case is as strict as before.
