# With `proc_mem.force_override=ptrace` processes cannot move, and `roam doctor` does not say so

Found by a model checking roam's assumptions.

**Cause, by reading.** Page threads write read-only pages through `/proc/PID/mem`, which such a kernel allows only to the tracing thread.

**Fix.** The daemon tries such a write on itself, and refuses to start without it, as it does without ptrace. `roam doctor` names the setting. Being only a home would not do: a small process could leave, and then not come back.
Working on such a kernel would take mappings that stay writable until they are filled, in each of the nine places that write pages. That was not built.

**Test.** `tests/cases/slow/unforced-memory`.
