# Python sleeps through a signal that an outage has delayed

Found by a model testing ec604f93, which brought it back. It is the cost of mending [late-signal-cuts-sleep](late-signal-cuts-sleep.md).

## How it shows
A Python guest sets an alarm of 1 s, whose handler exits. It computes for 2 s and calls `time.sleep(1000)`, while its link is out for 2.2 s.
Natively it ends after a second. It now sleeps on, as it did at 1505b09d. Just before ec604f93 it ended once the link was back.

## Cause
A signal that was taken 250 ms before a sleep began no longer ends it. Python's own handler only sets a flag, at which the interpreter looks when the sleep returns.
By reading, that goes for `KeyboardInterrupt` too.

## Fix
That change is undone. `tests/cases/late-signal-slept-through` is the test.
