# A job could replace the second link on a read-only path

Found by a model testing the guards.

## How it showed
With `current` leading to `work/latest`, and that to `raw`, a job with `--read-only ../current` put its own folder in the place of `latest`.

## Cause
The first fix of [read-only-moved-aside](read-only-moved-aside.md) looked only at the links on the path as it was given.

## Fix
It follows each link's target too. So does the check that no folder is named through a link that leads out.

## Test
`tests/cases/read-only-second-link`.

## Cost
None.
