# A queued SIGTRAP passed for an exit

**Found by** a model testing clients. A SIGTRAP with the code 0x605 left its process stopped for good.

**Cause.** `check_no_exit` knew the stop before an exit by the signal's details alone, and refused to resume the thread.

**Fix.** If the thread's latest stop was for a SIGTRAP, it also has to be dying. Only such a signal pays for that look.

**Test.** `tests/cases/trap-like-exit`.
