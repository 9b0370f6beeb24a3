# A confined job lost its caller's lock

Found by a model checking the promises on confinement.

## How it showed
Two jobs under `flock -F lock roam run --confine . ...` ran at once, and one update was lost.

## Cause
Every read-only descriptor of a file was replaced by an opening on a read-only mount, so that the job could not reopen it for writing or change its mode. A lock belongs to the opening that was closed.

## Fix
An input that the job can write anyway, because it is in its folders or is also given for writing, is left alone. Any other that holds a lock or a lease, as its `fdinfo` shows, has the job refused with advice.

## Test
`tests/cases/confined-drops-lock`, `confined-outer-inputs`.

## Cost
`flock OUTSIDE roam run --confine ...` now needs `-o`.

## What was rejected, and what is left
Having the keeper hold the original was rejected unbuilt: `flock -u` in the job would not release it, and `flock` would wait for itself. Passing the original under Landlock was rejected, since Landlock does not stop `fchmod`.

A lock that is taken only after the start, on an input from outside, is still not shared with the caller (`confined-late-lock`). Linux cannot move an opening to another mount.
