# Workers that filled their home in small arrays were killed

## How it showed
Three workers took 500 MB each in arrays of 8 MB in huge pages, on a home of 1 GB. Now and then one was killed.

## Cause
Only allocations of 16 MB or more were [granted before they were used](home-filled-at-once.md). Huge pages fill faster than samples come.

## Fix
Every `mmap` that can hold a huge page, which is one of 2 MB or more, is now granted first.

## Test
`tests/cases/small-pieces-fill-home`.

On cgroup v2, in an emulated machine and with longer time limits, it passed its one round.

## Cost
A stop and a sample for each private `mmap` of 2 to 16 MB at home.

## What is left
Growth by `brk` or `mprotect` was [mended later](late-sampled-growth.md).

## Attacks
A second reader only read this fix, and found nothing.
