# An ignored signal that another thread took split a terminal's record

## How it showed
At home, a threaded process read two bytes with `VMIN` 2 and a long `VTIME`. After a SIGWINCH between them, it sometimes got only the first.

## Cause
The signal woke the reader, and another thread took it, so the reader had no stop. The filter of a threaded process did not show a terminal's reads. Where the keeper did see one end,
it could not tell that from a timeout, and counted `VTIME` from the start of the call.

## Fix
A threaded process that has or sets a raw terminal with `VMIN` above 1 now shows its reads. At the exit of one, the keeper looks for the signal: it is still queued, or another thread has stopped for it,
or that stop has already been served and the reader was awake then. If so, the timeout counts from now, as [in a process with one thread](trickling-terminal.md).
A deputy's reads pass no filter, so there the keeper looks when it finds a short count in the mailbox.

## Test
`tests/programs/regressions/split-record.c` and `split-record-away`. `overdue-terminal` checks that a real timeout still ends in time.

## Cost
Two stops for each read of such a process, and one for each `tcsetattr` of any threaded process at home. A read that was woken can end late by its timeout's length.

## Attacks
A process set `VMIN` 4 and `VTIME` after it had started threads, and sent itself SIGWINCH every 37 ms. No record was split, and those that were short ended within 30 ms of their native time: at home, away, shuffled and under `--recover`.
