# `MADV_DOFORK` misses shared memory inside its range

**Found by** a model testing the core.

**How it showed.** A guest gave `MADV_DOFORK` for a range that began in private memory and ended in shared memory that had `MADV_DONTFORK`. Its child touched the shared part, stood still for 20 s and ended by SIGPWR, with no fault. Under `--recover` it died of SIGSEGV.

**Cause.** `filter::watch` and `is_false_alarm` look only at the range's first address. So the body takes the advice back and the deputy does not, and the child's deputy lacks the mapping.

**Fix.** `filter::watch` stops every `MADV_DONTFORK` and `MADV_DOFORK`, and the runner looks at the whole range.

**Cost.** In a guest with shared memory, each such call is one stop.

**Test.** `tests/programs/regressions/advice-across-shared.c`.
