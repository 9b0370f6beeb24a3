# A failed `MAP_FIXED` stranded a guest

**Found by** a model checking its record of calls.

**How it showed.** The body kept pages that Linux had unmapped in the deputy. Every return failed, and the process ended by SIGPWR.

**Cause.** The runner took a failure to mean that nothing had changed.

**Fix.** A failed `mmap` that was to replace something is made again at home, so Linux decides what is left, over anonymous memory too. The keeper notes the deputy's holes, which the return then leaves alone. The first version missed that a link thread can answer a failed call without the task, and still failed 5 runs of 17.

**Cost.** A trip home for such a failure.

**Test.** `tests/cases/refused-map-strands`.
