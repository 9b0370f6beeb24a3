# A default made a `--read-only` folder writable

Found by a model checking the promises on confinement.

## How it showed
With `confine = [".", "~/data"]`, a job with `--read-only ~/data` overwrote the data.

## Cause
A folder in both lists was writable, and a flag was not told from a default.

## Fix
The stricter rule wins. A default loses each folder that is read-only, or below one of the flag. Only the flag `--confine` opens a folder below one of `--read-only`, or one of the site's `read_only`, which is a grant.

The same data could also be reached by a hard link or a second mount in a writable folder. `confine/aliases.rs` refuses such a job.

## Test
`tests/cases/read-only-loses-to-default`, `read-only-other-names`.

## Cost
With `--read-only`, the start takes a `stat` of each writable file on the same file system. The read-only folder is listed only if one of them has a name elsewhere.
