# A timed wait overtakes an alarm in a short cut

Found by a model testing the core.

## How it showed
A cut may cost time, but never a right answer. During a cut of 3 s, a guest's timed wait for a semaphore runs out although its
own alarm was due a second earlier. It gets ETIMEDOUT where natively it always gets EINTR, and its handler runs only afterwards.

It failed 3 runs of 3. It is right without the cut, which the case checks. With no fault, and 0.5 ms between the two, 3 of 50 waits returned before the handler had run.

## Cause
By reading: a timed wait on a private futex is ended by the host alone (`host/src/body/calls/futex.rs`), and the alarm is home's. Short sleeps go home after a timer has been set, but these waits know nothing of timers.

## Fix
No timed futex wait runs out while home's latest stamp is over half a second old. It goes on until home is heard, and a signal that comes meanwhile ends it with EINTR.
Asking home at each timeout would be exact. It was not built: a threaded Python has 200 timeouts a second for each thread, and each would be a call that its replay has to match.

## Test
`tests/cases/alarm-in-cut`.

## Cost, and what is left
Timed waits last longer in a cut. An alarm that is due less than half a second before the wait's end can still come second if the link is cut or slow just then (`tests/cases/alarm-just-before-timeout`).
