# A deleted input kept its room

**Found by** a model testing files.

**How it showed.** On a disk of 28 MB, a guest deleted an input of 24 MB, and its next write got ENOSPC.

**Cause.** The view holds each file until all hosts have passed its revocation, since a host may have answered an `open` of it. Hosts told of that, and the keeper swept, only four times a second.

**Fix.** The keeper holds nothing on a disk, or under a quota, that lacks room for another such file and 1 GB more (`os/src/room.rs`). It looks again each round. That also serves a deleter outside the job, whom nothing can hold up. Hosts pass a revocation at once. And an `unlink` or `rename` of a held file of 1 MB or more, by a guest or by a process of its job at home, returns only when that is closed. `held-files` has the other forms. Quotas are not tested.

Considered and left: to repeat a call after ENOSPC, which helps neither a short write nor a process at home; and to find files again by name, which a deferred `open` of a deleted file cannot do.

What remains: on a roomy disk, a file that is deleted from outside the job, or a small one, is freed up to half a second late. Only `statfs` can tell, or a program that takes over 1 GB in that time.

**Cost.** On a disk with under 1 GB free, opens and `stat` go home and reads need loans. A removal is answered by the process's task and not the link thread, and that of a large cached file takes another trip. Once a job has spread, each removal by a process at home stops twice for the keeper.

**Test.** `tests/cases/deleted-input-keeps-room`.
