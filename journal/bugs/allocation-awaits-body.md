# A guest's `fallocate` waits for room for the whole guest

**Found by** a model trying to break [the fix of calls that fill memory](filled-inside-call.md), which brought it.

**How it showed.** A guest of 280 MB allocates 20 MB of a memfd, while another job has 380 MB of their home of 600 MB. The call had not returned after 50 s. At 1505b09d it returns at once.
If the guest's own parent has that memory as a shared mapping, it takes 20 s. On an empty home, a guest of 200 MB that allocates 40 such files of 40 MB took 17 s instead of 5, and was left at home.

**Cause.** The call waits for room by way of a return, so the guest has to fit too, though only the file has to be at home.

**Fix.** Such a guest makes the call from away again, [as is told here](allocation-brings-death.md).

**Test.** `tests/cases/allocation-awaits-body`.
