# A SIGSTOP from inside stopped the first process of a container

**Found by** a model testing clients.

**Cause.** Linux drops that signal as it is sent, unless the process is traced.

**Fix.** The keeper drops it if it names a sender, as only one from inside does. It costs a read of `/proc` for each signal that stops a process or dumps its core.

**Test.** `tests/cases/container-first-signals`.
