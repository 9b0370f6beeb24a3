# Changed pages of a private mapping outlived a truncation that did not empty the file

## How it showed
Another process cut a mapped file to its first page and made it long again. Away, the mapping kept its own changes to the second page.

## Cause
The keeper [marked only the file's first page](regrown-map.md), so it could not tell how short the file had been.

## Fix
It also marks the pages behind each writable private mapping (`os::canary`). A return drops the pages from the first one whose mark has gone.

## Test
`tests/programs/regressions/partly-regrown-map.c`.

## Cost
Up to 64 pages in the keeper for each such mapping, apart from those of root's files under `/usr`, and one more `open`. Beyond 8 MB in all, a mapping gets one page.

## What is left
In a mapping of over 256 KB the marks are spread evenly, so the pages between the cut and the next mark stay, unless [the job itself made the cut](widely-regrown-map.md). A mark for every page would keep at home as much memory as the mapping has.
Marks that take no memory were looked for, by reading: a truncation leaves guard and write-protect markers in place, `UFFDIO_POISON` refuses a plain file's mapping, and a page that was only read can be reclaimed.
A file on a server, and a mapping that is made writable away, have no such marks.

## Attacks
A guest that mapped one part of a file after another showed that [the marks had no limit](many-windows.md). Workers with numpy's `memmap` in mode `c` still spread.
