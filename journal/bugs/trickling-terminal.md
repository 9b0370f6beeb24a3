# A terminal's `VTIME` was counted from the start of the read

## How it showed
Away, a raw read whose first byte had come late returned with just that byte when a child ended.

## Cause
The timeout starts again with each byte, but the keeper counted it from when the deputy had begun the call.

## Fix
Linux does not tell when a byte came. So if a stop finds the thread at the exit of the read with new bytes, the timeout counts from that stop. A read that has ended unseen is still taken to have timed out,
so that the usual end of a record does not come late.

## Test
`tests/programs/regressions/trickling-terminal.c`.

## Cost
Such a read can end late by the timeout's length, as one that began at home already could.

## What is left
In a threaded process, a read that is woken for a signal which another thread takes has no stop, and [could still return early](split-record.md).

## Attacks
Five records of four bytes each were framed rightly by a single thread, at home, away and with moves. With a second thread, the fix [had no effect away](threaded-terminal.md), and at home
[records ran together](overdue-terminal.md).
