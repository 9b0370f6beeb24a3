# `--confine` refuses to start inside a user namespace

Found by a model trying to break 60d35ca9, which brought it in. It passes at 1505b09d.

## How it shows
`unshare -Ur roam run --confine . id` fails with "giving it its groups: Operation not permitted". So it does under `unshare -Uc` and `bwrap --dev-bind / /`.

## Cause
The daemon [now writes the job's `gid_map`](confined-loses-group.md). Linux allows that only from the new namespace or from its parent, and here the daemon is in neither.

## Fix
If the daemon is refused, the command maps its own group alone, as it did before.

## Test
`tests/cases/confine-in-user-namespace`. It failed 3 of 3 runs, each after a right run without the namespace and one without `--confine`.
