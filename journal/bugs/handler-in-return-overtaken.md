# A call overtakes the handler of a signal that came during a move

**Found by** a model testing the core, together with [killed-in-return-takes-input](killed-in-return-takes-input.md), whose fix leaves it.

**How it shows.** A guest waits in `read` on a pipe, and is sent a signal that it handles while it is frozen for a move. An item that is written 100 ms later is read before the handler runs. If the handler exits, nobody gets the item.
By reading, a fatal signal is still overtaken likewise in a process with several threads on a kernel without BPF.

**Cause.** A thread is put back inside its call before it takes a signal, since a handler that ran just before would leave the call asleep. Linux then looks for data first.

**Not built.** To end the call without making it. Its result depends on `SA_RESTART`, on a socket's timeout and on what has been transferred, all of which Linux decides now.

**Open.** `tests/cases/handler-in-return-overtaken` shows it.
