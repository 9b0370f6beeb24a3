# A part of a write was made twice

**Found by** a model following other testers' leads.

**How it showed.** A program with a handler for SIGCONT was stopped and continued in a blocked write while it moved. In about one run of ten the reader got bytes twice, or the process was lost with "Bad address".

**Cause.** A stopped thread waits wound back, with the note of what its write has done. If the trap after SIGCONT met a halt, `has_signal_to_take` let it run into its handler. The frame then held the whole write.
That function was a copy of `Thread::due_signals` that lacked its test for a thread in a call.

**Fix.** It now uses `due_signals`. A thread with such a note can be resumed only into its call ([the rule](../cause-parted-notes.md)). It costs nothing.

**Tests.** `tests/cases/stopped-write-doubled`, and `stopped-transfers` for sockets, `writev`, receipts and `--recover`.
