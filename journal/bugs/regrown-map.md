# Changed pages of a private mapping outlived a truncation

## How it showed
Another process emptied a mapped file and wrote it anew. Natively the mapping then shows the new contents. Away, it kept its own changes.

## Cause
A return [drops the pages past the file's end](truncated-map.md), but by then the file was long again. inotify does not say how short it had been.

## Fix
The keeper maps the first page of each such local file privately, and marks it (`os::canary`). Linux discards that page when the file is emptied, and a return that finds the mark gone drops all of the file's pages.

[partly-regrown-map](partly-regrown-map.md) is about a file that is only cut to a shorter length, or is on a file server.

## Test
`tests/programs/regressions/regrown-map.c`.

## Cost
One page in the keeper for each mapped local file, apart from root's under `/usr`, and one more `open` of it.
