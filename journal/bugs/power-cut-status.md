# A job that had ended well was listed as killed after a power cut

## How it showed
A short job ended with 0. After a power cut in the next half minute, its status was 137.

## Cause
A file without an end was taken to be that of a job which had died with its home. But only the end of a job that has run for a minute is forced to the disk.

## Fix
A job's file names the kernel's boot. If that is over, the file has no end, and its last row is of a job less than a minute old, the status is "unknown".
Forcing every end to the disk was not chosen. It would cost each `roam run true` a commit of the file system's journal, and still leave a moment in which the end is lost.

## Test
`tests/cases/power-cut-status`. It cuts the file short and shows the daemon another boot ID, since a crash in the lab loses no writes.

## Cost
A young job that a power cut has really killed is "unknown" too, and `roam wait` exits 125 for it. The file has a new field, which older versions ignore.

## What is left
Nothing. A job of over a minute was [mended later](long-job-status.md).

## Attacks
A second reader only read it. A file from an older version names no boot, so a young job without an end is "unknown" there too.
