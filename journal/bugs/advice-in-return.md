# An advice that is taken back during a return stays

**Found by** a model testing the core.

**How it showed.** A guest took back `MADV_DONTFORK` for a mapped file while it was being copied home. A child that it made later died of SIGSEGV when it touched that mapping. A stack that had the advice as it left home keeps it too, whenever that is taken back.

**Cause,** by reading. `memory::refresh` gives the deputy's mapping the advice of the first round's image. Later rounds only add advice, and `take_back_advice` runs only when the deputy is emptied.

**Open.** `tests/cases/advice-in-return` shows it.
