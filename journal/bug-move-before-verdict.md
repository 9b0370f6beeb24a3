# A process moved to a host just before that was declared lost

## How it showed
`make check-promises` broke `NoFalseDeath` once. A process ended by SIGPWR 0.2 s after it had moved to a host that was running and reachable.

## Cause
That host had not heard home for 5 s, and had then been paused, for 7.7 s in all. When it woke it answered at once, so it was no longer doubted, and a whole move to it took 0.2 s.
But a host is also lost 8 s after [its newest token](leases.md#old-bytes-are-no-sign-of-life), and a new one takes up to a quarter of a second to come back. The verdict came first. This is read from the record's times.

## Fix
No move is committed to a host whose newest token is 4 s old or more (`RoundTripTimer::is_behind`, and `verify` in `home/src/process/moving/steps.rs`). The process stays where it was.

## Test
`a_host_that_is_back_just_before_its_loss...` in `crates/protocol` tests the timer only. The window is a fraction of a second, and no case aims at it.

## Cost
A move can fail in the first half second after a fault of 4 s or more.
