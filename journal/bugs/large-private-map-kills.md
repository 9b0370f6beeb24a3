# A large writable private mapping ends a guest that does not fit its home

**Found by** a model writing tests for other bugs.

**Cause.** Home follows truncations in only 64 MB of such mappings, and a process with more has to come there.

**Open,** with no attempt. `tests/cases/large-private-map-kills` shows it.
