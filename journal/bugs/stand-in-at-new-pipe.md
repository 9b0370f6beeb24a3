# A move opens a named pipe that has replaced the awaited one

Found by a model that was trying to break [the stand-in at named pipes](evacuated-in-fifo-open.md).

## How it showed
A reader waits at a pipe, which `rm fifo && mkfifo fifo` then replaces. A writer waits at the new one. When the old reader is moved, that writer ends with status 0 or by SIGPIPE, and the new pipe's reader gets nothing. It is right at 8b984cf8, which refuses the move.

## Cause
By reading: `PipeWait::of` follows the call's path again, and nothing checks that it leads to the pipe at which the thread waits. The repeated call would follow it again too.

## State
A move that can be refused is refused again, and `tests/cases/stand-in-at-new-pipe` shows that. A guest that has to leave its host now [keeps its own wait](../standing-calls.md) (`tests/cases/stand-in-in-shutdown`). For one that has to become a process at home it is open: `tests/cases/recalled-at-queue`.
