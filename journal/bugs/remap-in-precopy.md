# An `mremap` of several mappings fails while the process is being copied

Found by a model testing the core.

**Cause.** A pre-copy registers the mappings with a userfaultfd, and Linux then refuses with EFAULT to move several at once.

**Fix.** Keeper and runner stop at `mremap` anyway. If it takes several mappings, `Precopy::before_remap` unregisters them first.

**Test.** `tests/cases/remap-in-precopy`, from home and from a host.

**Cost.** Those mappings are sent again whole, even if only a part of one moves.
