# A dropped page of a locked mapping came back

**Found by** a model testing the core.

**How it showed.** A guest dropped its changes to a locked private mapping of a file, and found them again at home, in 4 runs of 4.

**Cause.** Linux refuses `MADV_DONTNEED` for locked pages, so the deputy kept its own.

**Fix.** The deputy empties such a mapping with `MADV_DONTNEED_LOCKED`, which Linux has had since 5.18.

**Cost.** None.

**Test.** `tests/cases/dropped-page-returns`.
