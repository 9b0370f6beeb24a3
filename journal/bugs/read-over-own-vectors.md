# A `readv` over its own vectors went wrong

**Found by** a model reviewing the code, as a lead.

**How it showed.** Eight of eight reads of 2 MB were wrong at the first try.

**Cause.** A read from chunks is looked at again after its bytes are copied, and read its vectors again.

**Fix.** Such a call goes home.

Another lead, a `pread` into a shared mapping of the same file, did not show in 200 reads of up to 256 KB between ranges that do not overlap, before or after (`read-into-own-mapping`). Ranges that overlap were not tried: the result then depends on the order in which the kernel copies.

**Cost.** None.

**Test.** `tests/programs/regressions/read-over-own-vectors.c`.
