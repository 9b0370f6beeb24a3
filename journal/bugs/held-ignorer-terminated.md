# Held children die of a SIGTERM that they would have ignored

**Found by** a model trying to break the fix.

**How it showed.** Four seconds after their start, 40 shells that ignore SIGTERM were sent that and SIGKILL. 25 to 27 ended by SIGTERM, natively none. So did 27 of 40 Python programs with a handler, with 0.3 s between the signals.

**Cause.** To speed up [a second kill](second-kill-crawls.md), a waiting SIGKILL ended the catching up. The first signal then gave the status.

**Fix.** That change is reverted, so SIGTERM and then SIGKILL for 200 held children take 12 s again.

**Test.** `tests/cases/held-ignorer-terminated`.
