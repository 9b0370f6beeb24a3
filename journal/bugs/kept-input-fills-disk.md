# Inputs that were kept for a replay filled the disk

**Found by** a model testing files.

**How it showed.** As [deleted-input-keeps-room](deleted-input-keeps-room.md), under `--recover`, and the room never came back.

**Cause.** `KeptFiles` held up to 64 MB of deleted files open. A log held as much again of files that had been mapped.

**Fix.** The same rule on room. A kept file that is deleted, or on a disk that has run short, is copied into memory and closed. Past 64 MB of copies one that still has a name is kept by that, which is safe since a replay checks each read's digest. A process comes home, which ends its log, when it unmaps a file on such a disk or deletes a large one that it has unmapped. `held-files` and `replay-of-deleted-input` test these.

What remains: a log keeps an unmapped file on a roomy disk until its next image, if another process deletes or leases it (`pinned-by-sibling`).

A lead said that the sweep might drop a deleted input that a process still reads. It cannot matter: the deletion revokes the lease, a file without links gets no new one, and so later reads go home and into the log. `replay-of-deleted-input` crashes the host of such a reader.

**Cost.** Up to 64 MB of the keeper's memory, and a trip home in the cases above.

**Test.** `tests/cases/kept-input-fills-disk`.
