# A confined job keeps a `TMPDIR` that it cannot see

Found by a model testing the researcher's commands, at 1505b09d.

## How it shows
With `TMPDIR=/tmp/user/4242`, as `libpam-tmpdir` sets it, or with a scratch folder, `mktemp` and a `sort` that needs files fail under `--confine` with
"No such file or directory". A confined job is promised a temporary folder of its own, and programs that ask for one in the usual way find none.

## Cause
The job's `/tmp` is empty and other paths do not exist, but the variable is passed on as it is.

## Fix
If the job could write there before its confinement and cannot afterwards, the variable becomes `/tmp`. That is in memory, so a large scratch folder is better given with `--confine`.

## Test
`tests/cases/confined-lacks-tmpdir`. Before the fix it failed 3 of 3 runs, each after `mktemp` had worked without `--confine`, and with `TMPDIR=/tmp`.
