# A growing process at home can lose a SIGSTOP that comes just after a SIGCONT

Found by a model reviewing the code.

**Cause, by reading.** `Brake::intercept` sends again a SIGCONT that the brake's SIGSTOP may have discarded, and that discards a later SIGSTOP. A cure needs a brake whose signal means nothing to job control.

**Open,** and no fix has been tried. `tests/cases/brake-undoes-stop` shows it.
