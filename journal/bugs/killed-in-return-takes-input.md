# A process that is killed during its return still takes input

**Found by** a model testing the core, which sent signals in the middle of moves. The bug is also in 1505b09d.

**How it showed.** A guest waits in `read` on a pipe, and is frozen for its return home. It is sent SIGTERM, and 100 ms after `kill` has returned an item is written to the pipe.
The process takes the item and dies, so no other reader gets it. In the same way it accepts a connection, or finishes a `write` to a pipe that was full.
Nothing is taken natively, without a move, or in a move during which the process runs. Linux too looks for data before it looks for a signal, but only a reader that is starved for all that time shows it.
A handler is overtaken likewise, also in a move between hosts. A stop is not.

**Cause,** by reading. At the end of a return, `Process::release` puts the thread back inside its call, so that a pending handler can end that. It does so for a fatal signal too, and the call then finds its data.

**Fix.** None yet.

**Test.** `tests/cases/killed-in-return-takes-input`. Its slow link only makes the freeze long enough to aim at.
