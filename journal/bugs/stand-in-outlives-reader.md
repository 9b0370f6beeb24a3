# A reader that has been sent SIGTERM takes a later writer's bytes

Found by a model that was trying to break [the stand-in at named pipes](evacuated-in-fifo-open.md).

## How it showed
A shell kills its waiting reader during a move, and writes to the pipe 0.2 s later. That succeeds, and the next reader gets nothing. It is right with SIGKILL, without the move, or if the shell reaps the reader first. It is right at 8b984cf8, which refuses the move.

## Cause
By reading: a stand-in is withdrawn for a signal only when its thread stops for that, which is after the move.

## State
A move that can be refused is refused again, and `tests/cases/stand-in-outlives-reader` shows that. A guest that has to leave its host now [keeps its own wait](../standing-calls.md) (`tests/cases/stand-in-in-shutdown`). For one that has to become a process at home it is open: `tests/cases/recalled-at-queue`.
