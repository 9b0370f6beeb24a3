# A body that home had given up ran on after its host's pause

Known since the lease was designed, and listed as a weaker promise. It breaks B1.

## How it showed
A host was paused until its guest had been reported lost, and woke while it was cut off. The body computed until its runner had looked at the lease.

## Cause
A runner wakes no sooner than its bodies. Only those of a job with `--recover` had [a timer of their own](body-beside-replay.md), by which the kernel stops them first.

## A fix that was undone
Every body has that timer. Its script is now watched like the others that run in a body, since a guest may have overwritten the stub.

A body without a log is not woken to put its timer off. That would stop a starved guest every 3.5 s, each time with a lift at its owner's expense. If it makes calls, the timer is put off
before the next is answered, so it never expires beside an answer. If it only computes, the timer expires, its threads stop when they next get a core, and are released.

That cost two injected calls for each new body, and a stop every 3.5 to 6.5 s. A hypervisor that stops the host's boot clock too is still beyond any timer.

## State
Open; `tests/cases/lost-body-runs-on` is expected to fail. Those stops [hung correct programs](stop-timer-undoes-requeue.md) with no fault, which is worse than a body that computes without effect.
A next attempt must put the timer off without waking a thread that waits at a futex.
