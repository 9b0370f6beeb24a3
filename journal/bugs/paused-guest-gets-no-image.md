# A paused guest got no new image when its holders went

Found by a model testing routine operations.

## How it showed
Under `--recover` a guest lay on the disk of a closed host. Both holders of its image were rebooted, one after the other. One crash of its host then ended it.

## Cause
No image was taken of a process that waited for a core or for memory, since it gets no further. But a new image is also the only way in which a lost copy is replaced.

## Fix
Such a process gets an image when a copy is lacking. If that fails, it is tried ever less often.

## Test
`tests/cases/paused-guest-gets-no-image`.

## Cost
A closed host reads and writes the guest's memory once more for each holder that goes.
