# On overlayfs, a mapping switched to the file's new copy

## How it showed
A process mapped a file of a lower layer, which was then written to. Natively the mapping keeps the old contents. When the process next left home, it had the new.

## Cause
The overlay makes a copy for the write. The keeper opens a mapped file by its name in the overlay, and so gets that copy.

## Fix
No status tells which of the two a mapping has. So for a file on overlayfs that has changed during the job, the keeper compares the mapping's untouched pages with the file. If they differ, the process stays at home (`home/src/files/overlays.rs`).

## Test
`tests/cases/copied-up-map`.

## Cost
Such a file is read once more at each mapping and each departure.

## Attacks
A program that had just been built on overlayfs still spread. The rest was only read, and nothing was found.
