# One large write under `--recover` fills a small home

**Found by** a model writing tests for other bugs. A guest of 350 MB wrote 240 MB in one call, and the kernel of its home of 330 MB killed it. With 1 GB there the write was made.

**Cause.** Home had the data twice for a moment: in the keeper's packet, and in the deputy's buffer.

**Fix.** Inputs of over 32 MB are copied from their end, 2 MB at a time, and the packet shrinks after each piece.

**Left.** One copy must still fit, as it would natively.

**Test.** `tests/cases/large-write-fills-home`, which also reads the bytes back.
