# A dropped page of a locked mapping comes back

Found by a model testing the core.

## How it showed
A process that drops its changes to a locked private mapping of a file on a host finds them there again when it comes home. Its
memory has gone back to what it was when it left.

It failed 4 runs of 4. The same program is right without roam, and under roam at home; the case checks both.

## Cause
By reading: `add_emptying` (`home/src/process/moving/deputy.rs`) empties mappings of files by `MADV_DONTNEED`, which Linux refuses for locked ones, and ignores that. So the deputy keeps its own pages, and a return overwrites only those that the body still has.

## State
Open. `tests/cases/dropped-page-returns` shows it, and is expected to fail.
