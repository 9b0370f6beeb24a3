# A library that is rewritten on a server shows old bytes for 250 ms

**Found by** a model reading the code.

**Cause.** [Libraries are looked at less often than data](../cause-changes-without-events.md#other-clients), and a reply waits only a second for a server's word.

**Open.** `tests/cases/library-changed-on-server` shows it. The exact way is to treat libraries as data. With 200 files of bindfs mapped, a call home took 1.7 to 1.8 ms as data, against 0.12 to 0.14 ms as libraries.
That time is the tracing thread's, so a whole Python job on NFS would get some 600 calls a second. A library that is rewritten in place natively crashes its programs, so the old bytes are the lesser bug.
The slow server and FUSE without `allow_other` have had no attempt, and the case does not show them.
