# A host shows no guests after a restart into another protocol

Found by a model testing the operator's tools, at 93e5b235. It breaks M6 and M15.

## How it shows
A guest computes on a host whose daemon has been restarted into the next version. `roam guests` is empty, and the node reports no guest, no load and a spare core. So an administrator takes it for empty, and other jobs are granted that core.
The same happens under jobs of 6ea925e, b1890f55 and 1505b09d. Only `roam_outdated_jobs` tells of them.

## Cause
`serve_foreigner` (`daemon/src/upgrade.rs`) keeps only the PID of an older runner. Its guests are in the guests' cgroup, so they do not count as the owner's load either.

## Fix
None yet.

## Test
`tests/cases/guests-hidden-after-upgrade`, which is expected to fail. It passes with `CONTROL=1`.
