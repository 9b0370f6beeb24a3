# `stat` on a host lacked what inotify does not report

**Found by** a model reading the code.

**How it showed.** A guest's `stat` kept the old time of access after an `mmap`, and the old count of blocks after writing back, for as long as the lease stood.

**Fix.** A status is not leased while a read would set its time of access and somebody has the file open for reading. The keeper also compares it at each close, which covers `sync FILE` and `chattr`, and four times a second.

**Cost.** One `fstat` for each held file in each round.

**Test.** `tests/cases/status-without-event`.

**Open.** Blocks that change while nobody closes the file show up to 250 ms late (`written-back-unseen`). The kernel writes back when it likes, so only [a trip for each `stat`](old-bytes-in-cut.md) is exact.
