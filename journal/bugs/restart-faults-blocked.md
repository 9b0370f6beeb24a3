# A fault at a restarted call killed despite its handler

**Found by** a model following other testers' leads.

**How it showed.** A thread waited in a read that it had made from generated code. That page lost the right to execute, and the process was stopped and continued. It died of SIGSEGV, where natively its handler runs.

**Cause.** `reenter` blocked all signals until the thread was back in its call, and Linux resets the action of a blocked fault.

**Fix.** Faults stay unblocked there, and one that comes is passed on. If the call had transferred something, it returns that count first, as it natively does after a stop, so that nothing is transferred twice.
A body that faults at a saved call comes home for the same treatment. It costs nothing.

**Test.** `tests/cases/restart-faults-blocked`.
