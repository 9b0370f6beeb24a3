# A job that began on a full disk was never recorded

Found by a model testing the operator's tools.

## How it showed
The next reload deleted its file, with its status and losses.

## Cause
The head of the file was tried once. A file without one was removed. A loss that the disk refused was dropped likewise.

## Fix
The keeper gets the empty, locked file, and keeps what the disk refuses until it has room. No daemon removes a file that has a keeper. If the keeper cannot write the end, the daemon tries every 3 s, and writes the whole record from memory if the file was never begun.

## Test
`tests/cases/begun-on-full-disk`, `record-waits-for-room`.

## Cost
Up to 4 MB of the keeper's memory while the disk is full.

## What was rejected, and what is left
Refusing the job was rejected: a full disk would stop all work. A record that the daemon writes has no timeline. One that is only in its memory is lost if it restarts while the disk is still full.
