# Queued signals back up on crowded nodes

Still open. A later attempt is in [guest-signals](../guest-signals.md#queued-signals-in-a-crowd).

## How it showed
Seed 8006 of [the outside check](../outside-check.md#at-a224000), with `--recover`, broke P11 once: a handler ran 3.7 s after its signal was sent. The process was one of some 50 in a job under `--shuffle 20`.
Its home had 60 to 96 processes on 0.75 of a core, and each host about 30. It was sent five queued signals a second, and ran a handler about every 0.4 s, both away and at home between two moves. None was lost or out of order.

## Cause
Natively a process runs the handlers of all its pending signals in one turn at the core. Under roam each signal stops the deputy and then the body, and each then waits for another turn.
That is an inference from the even pace in the record, and from trials in which one of a job's 60 computing processes had 3 s for 600 queued signals, with 30 others computing at home.

| handlers that ran | nodes of one core | nodes of 0.75 |
|---|---|---|
| without roam | all | all |
| with ordinary placement | all | all |
| under `--on` | 313, and 376 with only one other process at home | 8 to 30, in twelve runs |

Ordinary placement holds the processes that have no core, and makes no such crowd on a host.

## Why it is open
No fix was written. The deputy would have to take several signals before the body has run the first handler, but that handler may change the mask, the dispositions or the stack on which the next one depends.

## Test
`tests/cases/queued-in-crowd`, which is expected to fail.

## Why it stays a limit
It is a delay, and no wrong answer: every handler runs, once and in order. A native process that gets little of a core gives the case's count too, since SIGUSR1 overtakes the signals that are still queued.

A cure needs two handlers without a trip between them, and neither order of that is exact.
- If home first takes several signals from its queue, a handler may then block the rest, or ignore them, or leave by `longjmp`. They would have to be put back at the front of the queue, and no call does that.
  Meanwhile the queue would look shorter to a sender at `RLIMIT_SIGPENDING`.
- If the runner uses copies, and home takes them afterwards, another thread, or a signal with a lower number, may have come first at home. That could be undone for a process with one thread whose handlers make no call,
  but a host's loss and the log of `--recover` would both have to know which copies were used. That is possible in principle, and was not built.

Priority is no cure: it gave 151 and 172 of the 600. Ordinary placement makes no such crowd.
