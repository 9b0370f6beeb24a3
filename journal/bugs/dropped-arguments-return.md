# Dropped pages of a guest's arguments come back

**Found by** a model testing the core.

**How it showed.** A guest dropped a page of its long argument by `MADV_DONTNEED`, and read zeros there. After its return home the page had the old bytes.

**Cause,** by reading. A deputy keeps the pages of its arguments and environment. A return writes only the pages that the body has, and empties none.

**Open.** `tests/programs/regressions/dropped-arguments-return.c` shows it.
