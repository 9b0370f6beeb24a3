# A `copy_file_range` that stops short by itself is taken up again if it meets a move

Found by a model testing file systems, whose random calls on XFS and Btrfs got a longer count under `--on` than natively.
At `ulimit -f` the same call natively returns its count, and under roam the process dies of SIGXFSZ.

**Cause, from reading.** `trace/transfer.rs` takes every short `copy_file_range` that meets a stop of roam's for one that the stop has cut,
and makes a second call for the rest. That one begins at the limit. `may_go_on_in_served_file` has the check that this call lacks.

**Fix.** That check is now made for `copy_file_range` and `sendfile` too. The longer counts on XFS and Btrfs were not tried again.

**Test.** `tests/cases/copy-passes-size-limit`.
