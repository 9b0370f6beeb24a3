# A renamed input on a short disk is lost to a replay

Found by a model trying to break the fix of [kept-input-fills-disk](kept-input-fills-disk.md).

## How it showed
Under `--recover` a process read from an input of 80 MB. Other output left the disk under 1 GB to spare, the input was renamed, and the host crashed. It ended by SIGPWR. On a roomy disk, or at b1890f55, it is recovered.

## Cause
On such a disk `KeptFiles` keeps a file of over 64 MB by its name alone, and no new image is taken.

## Fix
That of [closed-input-not-replayed](closed-input-not-replayed.md), which the tested build lacked: such a file stays open until it is deleted. `tests/cases/renamed-input-not-replayed` tests it.
