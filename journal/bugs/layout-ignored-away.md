# A guest's addresses are random under `setarch -R`

**Found by** a model testing the core.

**How it showed.** After `personality(ADDR_NO_RANDOMIZE)` and an `exec`, a new mapping had another address in each run on a host. Natively it has the same each time, which is why people use that for repeatable results. `ADDR_COMPAT_LAYOUT` is ignored too.

**Cause,** by reading. `personality` pins only until the next `exec`, which is just when it takes effect. A body has the layout of its sandbox.

**Open.** `tests/programs/regressions/layout-ignored-away.c` shows it.
