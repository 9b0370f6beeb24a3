# A guest's waiting read loses its bytes if another thread's `brk` takes its buffer away

Found by a model that was mending its kind of bug; [buffer-changed-in-read](buffer-changed-in-read.md) has the cause, and how far the fix goes.

**Fix.** A body with threads wears a filter that stops each `brk`. If the part of the heap that would go holds the buffer of a call at home, the process comes home first.
A row in the call table was rejected, since it would also slow the processes that have one thread.

**Cost.** One stop for each `brk` of a threaded guest. A first version had the runner make each call, which took 90 µs against 2. Letting a harmless one go on takes 44 µs on the same busy machine.

**Test.** `tests/cases/buffer-lost-to-brk`.
