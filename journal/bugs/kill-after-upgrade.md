# `roam kill` could not end a job from before an upgrade

Found by a model testing the commands of users and administrators.

## How it showed
After a restart into another protocol, each `roam kill` said that the keeper had not answered, and the job went on.

## Cause
The daemon could only ask the keeper, and has no words for one of another protocol.

## Fix
The daemon signals such a job itself (`daemon/src/orphans.rs`). It knows the keeper by its connection and the job's number in its environment, and the job's processes by their tracer.
The job's file would not do, since b1890f55 does not write its keeper's PID there. Killing the keeper was rejected: no handler would run.

What remains: `roam jobs` has stale counts for such a job until it ends. Real-time signals are refused. A signal other than SIGKILL can miss a child whose fork it crosses.

## Test
`tests/cases/kill-after-upgrade` and `kill-family-after-upgrade`.

## Cost
A search of `/proc` for each such command. A signal that asks for the end is followed by SIGCONT, also for processes that are not stopped.

## Marked cases for what is left
`tests/cases/real-time-kill-after-upgrade` shows the refusal of a real-time signal.
