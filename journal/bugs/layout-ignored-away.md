# A guest's addresses are random under `setarch -R`

**Found by** a model testing the core.

**How it showed.** After `personality(ADDR_NO_RANDOMIZE)` and an `exec`, a new mapping had another address in each run on a host. Natively it has the same each time, which is why people use that for repeatable results. `ADDR_COMPAT_LAYOUT` is ignored too.

**Cause.** `personality` pins only until the next `exec`, which is just when it takes effect. A body has the layout of its sandbox.

**Fix.** `obstacles::look` reads the process's personality. `ADDR_NO_RANDOMIZE`, `ADDR_COMPAT_LAYOUT` and `READ_IMPLIES_EXEC` keep it at home, whether they were set inside the job or before it. Other personalities, such as that of `linux32`, still spread.

**Cost.** A program under `setarch -R` no longer spreads, and each look reads one more file.

**Test.** `tests/programs/regressions/layout-ignored-away.c`.
