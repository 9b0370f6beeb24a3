# Threads that race for a lock, as Open MPI's do at its start, can cost the recovery (**open**)

[Rewinding](../cause-racing-threads.md) cures such races where they have had no effect. This one prints its outcome, and stays open.

## How it showed
About one replay in twenty of an Open MPI program's start ends by SIGPWR. No answer is wrong, and the first later image ends the risk.

## Cause
A lock that is free is taken without a call, so the log does not have the order. More tries do not help if the first run had the rare one.

## Why it is not fixed
The order could be kept only by running one thread at a time and switching at logged points, which would take their cores from all threaded programs. That has not been tried.

## Test
`tests/cases/replay-lock-order`, which is expected to fail. It forces the rare order in a small program, and does not use Open MPI.
