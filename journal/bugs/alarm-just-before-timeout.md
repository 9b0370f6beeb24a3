# A guest's timed futex wait can return before the handler of an alarm that was due just earlier

Found by a model that was mending its kind of bug; [alarm-in-cut](alarm-in-cut.md) has the cause, and how far the fix goes.

**Open.** `tests/cases/alarm-just-before-timeout` shows it.
