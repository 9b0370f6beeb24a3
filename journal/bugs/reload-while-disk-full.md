# A restart on a full disk forgets an ended job's record

Found by a model mending a related bug. Still open.

## Cause
What the disk has refused is only in the daemon's memory once the keeper has gone, and no daemon hands that to the next. It is left by [this fix](losses-on-full-disk.md).

## Test
`tests/cases/reload-while-disk-full`, which is expected to fail.
