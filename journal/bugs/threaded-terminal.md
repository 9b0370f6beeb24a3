# In a threaded process, a terminal's `VTIME` was still counted from the start of the read

## How it showed
Away, a record that had begun late was split after its first byte by every move or ignored signal.

## Cause
A threaded deputy's short read is reviewed at its next stop. That took every such read [to have ended unseen](trickling-terminal.md), even if the stop was at its very exit.

## Fix
Only a thread that has got past the exit counts as unseen.

## Test
`tests/programs/regressions/threaded-terminal.c`.

## Cost
Such a read can end late by its timeout's length, as in a process with one thread.
