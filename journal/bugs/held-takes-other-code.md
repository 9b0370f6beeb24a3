# A held process takes a kill as SI_QUEUE

Found by a model trying to break the fix.

## How it showed
A held newborn gets a `kill`, catches up, blocks the signal and takes it by `sigwaitinfo`. Its code is `SI_QUEUE`, not `SI_USER`.

It failed 3 runs of 3, as on b1890f55. It is right under `--on home`, and for a handler.

## Cause
By reading: `as_resent` sends it as `SI_QUEUE`, and only a stop for a signal restores that. `sigwaitinfo` makes none, so the process would also see the secret word `RESENT`.

## State
Open. `tests/cases/held-takes-other-code` shows it, and is expected to fail.
