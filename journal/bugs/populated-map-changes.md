# A populated mapping followed its file

**Found by** a model testing the core.

**How it showed.** A guest mapped a file privately with `MAP_POPULATE`, rewrote the file, and found the new bytes in its copy.

**Cause.** The flag was taken for advice. For a writable private mapping, Linux populates by copying each page.

**Fix.** The call table sends such a call home. To populate on the host would leave a moment between the deputy's `mmap` and the copying, in which a move could come.

**Cost.** A trip home, and the pages travel as the process's own.

**Test.** `tests/cases/populated-map-changes`.
