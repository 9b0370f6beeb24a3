# A write to a guest's memory is lost if its writer left home first

**Found by** a model trying to break the fix.

**How it showed.** A parent of 100 had a child's `/proc/PID/mem` open behind 900 descriptors. It was moved, and then the child. Its write returned, and the child never saw it. In the other order, or with few descriptors, the write arrives.

**Cause.** `check_unreached` searches only one share of the descriptors, and the full search in `try_to_add_filters` is only for processes at home.

**Fix.** A departure looks at all the process's descriptors anyway. It now ties to its home each process whose memory they reach, and is refused until those are there.

**Cost.** One more `readlink` at a departure for each descriptor that is looked at.

**Test.** `tests/cases/memory-holder-leaves-first`.
