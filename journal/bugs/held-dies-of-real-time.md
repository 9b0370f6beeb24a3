# A held newborn died of a real-time signal

Found by a model trying to break [catching up](signal-kills-held.md).

## How it showed
Children are held beside busy siblings. The first call of each blocks or handles SIGRTMIN, and their parent sends that half a second after the fork. All died of it.

## Cause
Real-time signals were never put aside, since they have to stay in order with those behind them.

## Fix
One that would kill the process is put aside like any other (`stops/catching_up.rs`). Two rules keep the order. If a later one of its number is due first, the two change places. If the process blocks it, it goes back into the kernel's queue at that call.

## Test
`tests/cases/held-dies-of-real-time`, and `held-real-time-order`.

## Cost
Such a signal is late by the time to catch up, as others are.

## What is left
By reading, one that is sent in the microseconds for which the thread is stopped at that blocking call overtakes those that were put aside.
