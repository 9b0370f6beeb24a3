# A job could move a read-only folder aside

Found by a model checking the promises on confinement.

## How it showed
With `--confine . --read-only project/raw`, a job renamed `project` and made `project/raw` anew.

## Cause
Linux lets the parent of a mount point be renamed.

## Fix
Linux renames no folder on which anything is mounted in the namespace. Each folder in between is now stacked beneath the read-only mount, where it is a mount point but out of sight. A read-only path through a link that the job could replace is refused.

## Test
`tests/cases/read-only-moved-aside`, `read-only-other-names`.

## Cost
One mount for each such folder. Renaming one gives EBUSY.

## What was rejected, and what is left
Mounting each folder on itself was rejected unbuilt: every rename into or out of it would give EXDEV. Hiding those mounts beneath the writable folder was too: a job with `--any-links` could leave them behind in a namespace of its own.
