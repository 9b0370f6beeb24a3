# A deleted cached file keeps its room, and its deletion is reported late

**Found by** a model reading the code.

**Cause.** The keeper holds the file until every host has passed the revocation, and looked for that only four times a second.

**Fix.** After a leased name has been removed it looks every 10 ms.

**Test.** `tests/cases/deleted-input-closed-soon`.

**Open.** The trip remains (`deleted-input-lingers`), and so does the slower sweep under `--recover`. A host may have answered an `open` just before, so the file must outlive the `unlink`, and nothing can delay an outsider's call. Only [a trip for each open](old-bytes-in-cut.md) is exact.
The job's own removals of small files could wait, as those of large ones do. That was not built: each would take up to 100 ms, the longest that a host keeps a queue.
