# A populated mapping followed its file

**Found by** a model testing the core.

**How it showed.** A guest mapped a file privately with `MAP_POPULATE`, rewrote the file, and found the new bytes in its copy.

**Cause.** The flag was taken for advice. For a writable private mapping, Linux populates by copying each page.

**Fix.** The body copies the pages. The first fix sent such a call home, for fear of a move between the deputy's `mmap` and the copying. That [killed large guests](populated-map-kills.md).

**Cost.** The call is never deferred, and the pages travel as the process's own.

**Test.** `tests/cases/populated-map-changes`.
