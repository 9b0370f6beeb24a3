# An open of a named pipe fails with EMFILE during a move

Found by a model that was trying to break [the stand-in at named pipes](evacuated-in-fifo-open.md).

## How it showed
A reader has two free descriptors. A writer comes and goes during its move. The open fails, and the bytes are lost. It is right at 8b984cf8, which refuses the move.

## Cause
`Receiver::pass` needs a pair of sockets beside the file.

## State
Open. `tests/cases/stand-in-lacks-descriptors` shows it, and is expected to fail.
