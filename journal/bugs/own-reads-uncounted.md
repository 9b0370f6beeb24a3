# `/proc/self/io` lacked a guest's latest reads

**Found by** a model testing the remaining promises.

**How it showed.** A step that read 200 kB was counted as 0.

**Cause.** The view was made from the host's last report. The first guess, that the stub's counts were not collected, was wrong: each turn does that.

**Fix.** The keeper asks the host, as for the other views. What remains: a host counts reads for the process, so a thread's own `io` lacks them (`thread-reads-uncounted`).

**Cost.** A trip for each reading of a guest's `io`.

**Test.** `tests/cases/own-reads-uncounted`.
