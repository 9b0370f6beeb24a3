# A confined job cannot give a file one of its user's other groups

Found by a model testing the researcher's commands, at 1505b09d.

## How it shows
The user is also in a team's group, and a file in the job's folder has that group and mode 660. Under `--confine`, at home and away:

| command | natively | confined |
|---|---|---|
| `sed -i`, `cp -p`, `gzip` | keep the group | succeed, and the file has the user's primary group, still with mode 660 |
| `xz`, `rsync -a` of a folder, `chgrp` | succeed | fail with "Invalid argument" |

So the team loses its access in silence, and the primary group gains it. It breaks B13. The documents say only that such files *seem* to belong to `nobody`.

## Cause
`os/src/confine/mod.rs` maps only the primary group into the job's user namespace. `stat` gives 65534 for any other, and `chown` to that or to the real number gives EINVAL.

## Fix
The daemon writes the job's `gid_map`, with every group that the process has, each under its own number (`os/src/confine/groups.rs`). `setgroups` stays denied, so the job can drop none. The cost is one more request as a confined job starts. Of a user's groups past the first 168, files still seem to belong to `nobody`.

## Test
`tests/cases/confined-loses-group`. Before the fix it failed 4 of 4 runs, each after the same edit without `--confine` had kept the group.

## Second reading
A model that read the fix found no way to a foreign group. A confined job can now leave a set-gid file of any of its user's groups, as he can natively. Any user can make the request, and so shed a primary group that is not among his others.
It also found that [jobs in a user namespace were refused](confine-in-user-namespace.md).
