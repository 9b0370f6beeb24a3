# An inner `roam run` ignored the site's `confine` and `hosts`

Found by a model checking the promises on confinement.

## How it showed
Inside a job with `--no-confine`, a plain `roam run` ran unconfined without a word.

## Cause
It compared only the user's variables, and asks no daemon, since a job must go on without one.

## Fix
The daemon tells the outer command which settings it has turned off, and that leaves them in `$ROAM_JOB_WAIVED`. The inner one is refused unless it turns them off too. `--hosts all` is now allowed there.

## Test
`tests/cases/nested-site-defaults`.

## Cost
Such scripts need the flag twice.

## What was rejected, and what is left
A script that clears its environment clears this too, as it does `$ROAM_CONFINE`.
