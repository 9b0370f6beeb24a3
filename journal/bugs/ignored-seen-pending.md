# An ignored signal showed as pending

**Found by** a model reviewing the code. A thread that blocked an ignored SIGHUP saw it in `sigpending`, though the first thread did not block it.

**Cause and fix.** Those of [ignored-behind-shield](ignored-behind-shield.md).

**Test.** `tests/cases/ignored-seen-pending`.
