# `mprotect` of a shared mapping gave EACCES

**Found by** a model testing files.

**How it showed.** A mapping from a descriptor for writing could not be made writable, where one from a descriptor for reading had been.

**Cause.** The mode of a link in `map_files` can be that of an earlier mapping at the same addresses.

**Fix.** The short cut asks the descriptor's mode instead, and anything in doubt is read from `VmFlags`. The link's mode had a second use, to count writers on tmpfs. A file that is small enough to compare now does without it. For a larger one it is still a guess, which belongs to the known limit on stores from outside the job.

**Cost.** None worth naming.

**Test.** `tests/cases/remapped-not-writable`.
