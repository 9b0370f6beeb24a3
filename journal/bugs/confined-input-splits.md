# A confined job's related inputs came apart

Found by a model checking the promises on confinement.

## How it showed
With `<input 3<&0` a job read lines 1, 1, 2. It did not find what it had written to a deleted scratch file.

## Cause
That of [confined-drops-lock](confined-drops-lock.md): each descriptor was replaced by itself, and a deleted file was copied.

## Fix
Duplicates, found by `F_DUPFD_QUERY`, get one new opening, with their flags. A deleted file that the job also writes is left alone. One with a writer elsewhere, which a refused lease shows, has the job refused.

## Test
`tests/cases/confined-input-splits`, `confined-outer-inputs`.

## Cost
That refusal.

## What was rejected, and what is left
Linux grants no lease on another user's file, so such a deleted file is copied even if it has a writer.
