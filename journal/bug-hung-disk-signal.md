# A fatal signal waits for a hung local disk

**Open.**

## How it shows
A process that reads from a hung local disk at home is sent SIGTERM, and ends only when the disk answers. Natively it ends at once.

## Cause
Only SIGKILL ends a killable wait of a traced thread. With a file server mounted, [a spare thread](bug-hung-server-loss.md) takes the signal instead. With none mounted there is no such thread.

## What was tried
Sending SIGKILL after some seconds ended the wait, but gave [the wrong status](bug-hung-disk-loss.md), and was undone. A spare thread in every deputy would not help a process at home ([hung-server-status](bug-hung-server-status.md)).

## Test
`tests/cases/hung-disk-signal`, which is expected to fail.
