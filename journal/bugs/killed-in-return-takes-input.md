# A process that is killed during its return still takes input

**Found by** a model testing the core, which sent signals in the middle of moves. The bug is also in 1505b09d.

**How it showed.** A guest waits in `read` on a pipe, and is frozen for its return home. It is sent SIGTERM, and 100 ms after `kill` has returned an item is written to the pipe.
The process takes the item and dies, so no other reader gets it. In the same way it accepts a connection, or finishes a `write` to a pipe that was full.
Nothing is taken natively, without a move, or in a move during which the process runs. Linux too looks for data before it looks for a signal, but only a reader that is starved for all that time shows it.
A handler is overtaken likewise, also in a move between hosts. A stop is not.

**Cause,** by reading. At the end of a return, `Process::release` puts the thread back inside its call, so that a pending handler can end that. It does so for a fatal signal too, and the call then finds its data.

**Fix.** A process that is back at home with one thread, in a wait at a descriptor, is dealt a pending fatal signal while it is still parked (`dies_at_home_after_move`). With several threads, `dies_at_trap` did that already, but needs BPF.
A call with a signal mask of its own is made again as before, and so is that of a process that has yet to catch up.

**Cost.** Two readings of `/proc` at the end of such a return.

**Not chosen.** To give the move up at its last step, as after a long freeze: that would also refuse a return whose purpose is to take the signal. To look in `release`: that would change every hold.

**Left.** [handler-in-return-overtaken](handler-in-return-overtaken.md).

**Test.** `tests/cases/killed-in-return-takes-input`. Its slow link only makes the freeze long enough to aim at. It sends the item only when the worker is not runnable, since one that lacks a core takes it natively too.
