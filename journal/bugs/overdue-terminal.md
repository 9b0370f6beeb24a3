# A terminal's timeout did not end while another thread kept stopping

## How it showed
At home, with no signal or move, a threaded process's raw reads ended up to seconds late, so that records ran together.

## Cause
The keeper takes a short read up again, and ends it when its timeout has passed. It looked at that only after a sleep that nothing had cut short, which lasts until the next whole millisecond.
A thread that stopped more often than that put it off for good. A socket's timeout was kept in the same way.

## Fix
The process's task looks for such calls at each turn.

## Test
`tests/programs/regressions/overdue-terminal.c`.

## Cost
None.
