# A wake-up overtakes pthread_kill on a host

Found by a model testing the core.

## How it showed
On a host, pthread_kill can return before the signal has reached its thread. If the sender then wakes that thread by a
semaphore or a condition variable, the thread runs on without its handler having run, and misses the flag that this sets.
Natively the handler always comes first.

It failed 4 runs of 4. The same program is right without roam, and under roam at home; the case checks both. By hand, 2 to 6 of 3,000 signals came late.

## Cause
By reading: the sender's `tgkill` is answered as soon as its deputy thread has made it, perhaps by a link thread. The keeper may not yet have seen the other deputy thread stop for the signal. A private futex never goes home, so nothing else orders the two.

## Fix
In a process with threads, the process's task answers a `tgkill`, and first waits for the other deputy thread to stop for the signal (`serving/sibling_signals.rs`). The host obeys in the order in which home sends.

## Test
`tests/cases/wake-overtakes-signal`.

## Cost, and what is left
Such a call takes as long as that stop. A sibling that the keeper has parked is not waited for.
