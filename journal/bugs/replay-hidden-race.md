# An idle thread had a replay slowed from its birth on

## How it showed
As [replay-late-outcome](replay-late-outcome.md), but with a thread that waits for good, as those of a BLAS library do. The replay got 45% of its samples, every time.

## Cause
A thread that waits on its host never meets the log. So it counted as one that might have been computing ever since its birth, and the slowed stretch began there.

## Fix
The youngest thread's birth is one more place where a stretch may begin (`Progress::born_at`), and the latest is tried first.

A first attempt took the last moment at which one thread met the log while another had not. That changed nothing, since it is always true beside an idle thread.

## What is left
[replay-old-worker](replay-old-worker.md).

## Test
`tests/cases/replay-hidden-race`, which is no longer marked.

## Cost
Protocol: a replay's progress has a new field. A race with an older thread takes up to eight more tries.
