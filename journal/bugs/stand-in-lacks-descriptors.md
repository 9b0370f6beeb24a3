# An open of a named pipe fails with EMFILE during a move

Found by a model that was trying to break [the stand-in at named pipes](evacuated-in-fifo-open.md).

## How it showed
A reader has two free descriptors. A writer comes and goes during its move. The open fails, and the bytes are lost. It is right at 8b984cf8, which refuses the move.

## Cause
`Receiver::pass` needs a pair of sockets beside the file.

## State
A move that can be refused is refused again, and `tests/cases/stand-in-lacks-descriptors` shows that. A guest that has to leave its host now [keeps its own wait](../standing-calls.md) (`tests/cases/stand-in-in-shutdown`). For one that has to become a process at home it is open: `tests/cases/recalled-at-queue`.
