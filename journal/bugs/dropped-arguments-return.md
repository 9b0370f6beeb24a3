# Dropped pages of a guest's arguments come back

**Found by** a model testing the core.

**How it showed.** A guest dropped a page of its long argument by `MADV_DONTNEED`, and read zeros there. After its return home the page had the old bytes.

**Cause.** A deputy keeps the pages of its arguments and environment. A return writes only the pages that the body has, and empties none.

**Fix.** A body's image always has the pages that its deputy keeps (`memory::kept_at_home`), so a dropped one travels as zeros.

**A failed attempt.** Adding them by `ranges::union` joined the pages of neighbouring mappings, and home refused the image.

**Test.** `tests/programs/regressions/dropped-arguments-return.c`.
