# A confined job had a hold on its user's other processes

## How it showed
It wrote another process's `oom_score_adj`, and froze that process through a cgroup that it had mounted.

## Cause
Landlock's scopes cover signals and tracing. Some files under `/proc/PID` ask only for the same user, and any process may mount its own cgroup in new user and cgroup namespaces.

## Fix
The job's `/proc` is read-only, and its filter refuses a new cgroup namespace.

## Test
`tests/cases/confined-outsiders`, and `cgroups` in `escape.py`, which needs no `uid_map`.

## Cost
A confined process cannot write its own files under `/proc` either: it cannot name another thread, raise its own `oom_score_adj`, or map IDs in a user namespace, as `unshare -r` and `bwrap` do.

## Attacks
A new `/proc` cannot be mounted, nor an outsider's `environ` read. `renice`, `chrt` and `ionice` still reach the user's other processes: a filter cannot tell their PIDs from those of the job's threads.
