# A process moved to a host just before that was declared lost

## How it showed
`make check-promises` broke `NoFalseDeath` once. A process ended by SIGPWR 0.2 s after it had moved to a host that was running and reachable.

## Cause
That host had not heard home for 5 s, and had then been paused, for 7.7 s in all. When it woke it answered at once, so it was no longer doubted, and a whole move to it took 0.2 s.
But a host is also lost 8 s after [its newest token](../leases.md#old-bytes-are-no-sign-of-life), and a new one takes up to a quarter of a second to come back. The verdict came first. This is read from the record's times.

## Fix
No move is committed to a host whose newest token is 4 s old or more (`RoundTripTimer::is_behind`, and `verify` in `home/src/process/moving/steps.rs`). The process stays where it was.

## Test
`tests/cases/move-before-verdict` pauses a host for 5.5 s, moves a process there as soon as it wakes, and pauses it for 3 s more, which must cost nothing. At a224000 that lost six processes of six, and now it loses none.
`a_host_that_is_back_just_before_its_loss...` in `crates/protocol` tests the timer.

## Cost
A move can fail in the first half second after a fault of 4 s or more.

## Attacks
The check comes before the commit and can only fail the move, so it adds no way to have two copies. It changes neither a lease nor the time of a verdict.

Seven processes, six of them writing numbered lines, were shuffled every 100 ms while three hosts were paused or cut off 17 times, for 4 to 8.5 s each. Nothing hung.
Under `--recover` all 11 losses were recovered, and no line of 8,316 was missing or doubled. Without it, in the run whose losses were listed, each came at the end of a fault of 7 s or more.

Storm 3 [broke no rule](../long-checks.md#at-f1a5a4b) when it was run again.

The check is for moves only. A replay can still be started on such a host, and is then lost once more. That is from reading.
