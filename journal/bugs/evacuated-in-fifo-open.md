# While a guest has to leave its host, the other end can miss its wait at a named pipe or a message queue, and its lingering `close` ends. A named pipe's reader can also be missed while it leaves home for lack of memory

Found by a model that was mending its kind of bug; [moved-in-fifo-open](moved-in-fifo-open.md) has the cause, and how far the fix goes.

**Open.** `tests/cases/evacuated-in-fifo-open` shows it.
