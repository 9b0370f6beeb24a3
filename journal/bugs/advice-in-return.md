# An advice that is taken back during a return stays

**Found by** a model testing the core.

**How it showed.** A guest took back `MADV_DONTFORK` for a mapped file while it was being copied home. A child that it made later died of SIGSEGV when it touched that mapping. A stack that had the advice as it left home keeps it too, whenever that is taken back.

**Cause.** `memory::refresh` gives the deputy's mapping the advice of the first round's image. Later rounds only add advice, and `take_back_advice` runs only when the deputy is emptied.

**Fix.** A round gives no advice to the mappings that a deputy keeps. The last image does. The top of the stack is such a mapping too, and kept even the advice from before the process left. `take_back_advice` now covers it.

**Tests.** `tests/cases/advice-in-return` and `tests/programs/regressions/stack-advice-stays.c`.
