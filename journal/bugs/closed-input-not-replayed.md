# A replay lacks an input that has not changed

Found by a model trying to break the fix of [kept-input-fills-disk](kept-input-fills-disk.md).

## How it showed
Under `--recover`, a process read 2.5 MB of an input of 80 MB, and its host crashed. It ended by SIGPWR, with "a file that it had read has changed", if both of these held:

- its job had run `tail -F`, or the input's disk had become short of room;
- it had read under `flock(LOCK_SH)`, or the input had been renamed since.

With neither `tail` nor a short disk, or at b1890f55, it is recovered.

## Cause
Since 49cf4ddc the keeper closes kept files on a disk that is short of room, and all of them once the job asks for `IN_DELETE_SELF`, as `tail -F` does. Past 64 MB they are kept by name. `Form::open` refuses a file that has ever had a lock of any kind, and cannot follow a rename. Nothing takes a new image, or ends the log, when a file that it needs is closed.

## Fix
`IN_DELETE_SELF` no longer stops the cache, and a large file on a disk that has run short stays open until it is deleted. `tests/cases/closed-input-not-replayed` tests the first.

A job that takes a lease, unmounts or watches for opens still has its inputs past 64 MB kept by name. A replay now opens such a file unless the kernel lists a lease on it: other locks do not mind an open. `tests/cases/input-beside-lease` tests both sides.

`tests/cases/renamed-input-beside-lease` shows what is still open: a name does not follow a rename.
