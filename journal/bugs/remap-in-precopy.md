# An `mremap` of several mappings fails while the process is being copied

Found by a model testing the core.

**Cause, by reading.** A pre-copy registers the mappings with a userfaultfd, and Linux then refuses to move several at once.

**Open,** and no fix has been tried. `tests/cases/remap-in-precopy` shows it.
