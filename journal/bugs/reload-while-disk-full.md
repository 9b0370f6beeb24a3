# A restart on a full disk forgets an ended job's record

Found by a model mending a related bug.

## Cause
What the disk has refused is only in the daemon's memory once the keeper has gone, and no daemon hands that to the next. It is left by [this fix](losses-on-full-disk.md).

## Fix
A record that the disk refuses is written whole to a folder beside the daemon's socket, which is in memory. The next daemon takes it from there, and goes on trying the disk.
Passing it in a descriptor would have covered a reload, but no crash.

## Test
`tests/cases/reload-while-disk-full`.

## What is left
Nothing can keep it through a reboot with the disk still full. The folder is not used if users may write beside the socket.
