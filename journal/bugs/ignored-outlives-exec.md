# An ignored signal outlived an exec

**Found by** a model reviewing the code. A thread that blocked an ignored SIGHUP called `exec`, and the new program died of a SIGHUP that had come before.

**Cause and fix.** Those of [ignored-behind-shield](ignored-behind-shield.md). The account goes over to the new program, which discards the signal before its first instruction.

**Test.** `tests/programs/regressions/ignored-outlives-exec.c`.
