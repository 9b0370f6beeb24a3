# An `madvise` that began below the C library took a part of a patch away

## How it showed
Away, a program crashed at a frequent call after it had dropped a range of pages that ended between that call and the NOP through which its patch leads.

## Cause
The filter that [shows such calls](patched-code.md) looked only at where they begin.

## Fix
It now adds the length (`filter::advice`). A part of a patch that lies across two pages also counts for both.

## Test
`tests/cases/dropped-from-below`.

## Cost
None. A patched process no longer stops at the other calls that the filter for shared memory shows.

## Attacks
`MADV_DONTNEED` was given ranges that reach one byte into a patched page, that start on it, and that cover the library's last page, with lengths of 0 and of nearly 2^64 in between.
The patched call went on working, away, shuffled and under `--recover`.
