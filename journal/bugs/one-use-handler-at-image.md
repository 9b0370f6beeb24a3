# A handler for one use killed its process at an image

**Found by** a model testing recovery. A large program under `--recover` died of SIGALRM with no fault.

**Cause and fix.** Those of [one-use-handler-in-outage](one-use-handler-in-outage.md).

**Test.** `tests/cases/one-use-handler-at-image`.
