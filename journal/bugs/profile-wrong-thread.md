# A profiler's signals all went to the main thread

## How it showed
Away from home, the main thread got every SIGPROF although it only slept, and the thread that computed got none.

## Cause
The news of an expiry named no thread, so the keeper sent the signal by way of the first.

## Fix
`News::Raise` names the thread that the host's kernel chose. The keeper sends the process-wide signal by way of that thread, which
Linux then prefers unless it blocks the signal.

## Test
`tests/programs/regressions/profile-wrong-thread.c`.

## Cost
Protocol: `News::Raise` has a thread.

## Attacks
See [cpu-timer-twice](cpu-timer-twice.md#attacks). Nothing was found.
