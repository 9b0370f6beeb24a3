# Leftover bytes in an address's padding cost a recovery

Left by [replay-stale-output](replay-stale-output.md), which lists the other such buffers. What is padding in a socket's address depends on its family, and the call table has no word for that.

**Open.** `tests/cases/replay-stale-padding` shows it.
