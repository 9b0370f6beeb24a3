# With `proc_mem.force_override=ptrace` processes cannot move, and `roam doctor` does not say so

Found by a model checking roam's assumptions.

**Cause, by reading.** Page threads write read-only pages through `/proc/PID/mem`, which such a kernel allows only to the tracing thread.

**Open,** and no fix has been tried. `tests/cases/slow/unforced-memory` shows it.
