# A rehearsed answer outlived its term

**Found by** a model reviewing the code.

**How it showed.** With `--patch-libc`, a `stat` was 275 ms old.

**Cause.** Only the runner's lookups of paths kept the term. The stub, and calls on a file that a leg had opened, went on until home revoked the leg.

**Fix.** No rehearsed answer goes to the stub, and the runner gives a leg's leases up when its term ends.

The first test took a file's age for the answer's, so a writer that lacked a core made it read 194 ms of an allowed 200 after the fix. It now measures for how long an answer was repeated after it had ceased to be true: 95 ms with the fix, and 249 without.

**Cost.** Under `--look-ahead`, `--patch-libc` does not speed up rehearsed calls.

**Test.** `tests/cases/rehearsal-outlives-term`.
