# Held children die of a SIGTERM that they would have ignored

**Found by** a model trying to break the fix.

**How it showed.** Four seconds after their start, 40 shells that ignore SIGTERM were sent that and SIGKILL. 25 to 27 ended by SIGTERM, natively none. So did 27 of 40 Python programs with a handler, with 0.3 s between the signals.

**Cause.** `is_past_saving` ends the catching up, and the first signal then gives the status.

**Open.** `tests/cases/held-ignorer-terminated` shows it.
