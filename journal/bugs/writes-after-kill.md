# A few of a guest's small writes were made after another process's `kill` had returned

Known since [direct writes](../direct-writes.md) were built.

**Cause.** A writer thread made them until the keeper had seen the deputy stop for the signal.

**Fix.** The BPF program in `os/src/sendings` counts, inside the sender's call, the signals that will end or stop a process. The writer compares that count before each write, and leaves the call to the deputy if it has changed.
The counts are in mapped memory. Reading `/proc`, or a table of the kernel's, would have added a call to each write.

**Test.** `tests/cases/writes-after-kill`.

**Costs.** A job that writes steadily now loads that program, as one with threads does. On a kernel that does not describe its types, deputies make all writes.
