# A guest read old bytes of a lent file

**Found by** a model testing files.

**How it showed.** A guest that had been told of a store read the version before, within 145 changes.

**Cause.** A pass looked at the loans of its first host only, and gave its stamp to all.

**Fix.** `stamp_and_catch_up` takes all the hosts that the stamp is for. The case then read each of 1,723 versions.

**Cost.** About 10 µs for each loan of each host in a pass.

**Test.** `tests/cases/lent-file-stale`.
