# A stalled replay hung for good after a pause of its host

## How it showed
The outside check met it in the storm of seed 9246. A model checking a record of requests against the promises then made it repeat, with a pause of one second.

## Cause
A thread that waits for the runner's answer shows the state `D` once the freezer has woken it. The runner took that for a wait for a disk, and so never saw the stall. Nothing at home watched a replay.

## Fix
`Meter::is_runnable` leaves out threads whose `wchan` is in seccomp. That needs a kernel with symbols, so home also has a deadline in its table of timers (`recovery/watchdog.rs`).
A replay that neither computes, grows nor asks for more of its log for 40 s begins again elsewhere. The time doubles with each stall, and the fifth ends the process by SIGPWR. Stops, holds and outages do not count.

## Test
`tests/cases/paused-replay-hangs`, and the unit tests of the watchdog.

## Cost
A replay that needs over 40 s to fetch a mapped file begins again, with twice the time.
