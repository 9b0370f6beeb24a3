# A CPU timer hardly ever expired under `--shuffle 0`

## How it showed
A program that computed for a millisecond or so between calls got 2 signals from a timer of 5 ms in 2,000 calls. `tests/cases/cpu-timer-sender` took from 5 to 11 s for the same reason, and passed only because its process now and then stayed longer.

## Cause
Linux adds a tick to whatever a timer is set to, so the least that a move can restore is a tick and a microsecond. That takes two ticks on one node. After one tick a microsecond was left, and the next move added the tick again.

## Fix
A timer that comes home with a microsecond left expires there at once, and a periodic one begins its next period (`image/src/cpu_timers.rs`). Its program has used the whole time that it asked for by then.

A first attempt did that when the process left home. It changed nothing, since such a process does not compute at home.

## Test
`tests/cases/starved-cpu-timer`, which passed ten times in ten.

## Cost
None that was measured.

## What is left
A move from host to host still adds the tick again. Under `--shuffle` one move in four goes home, so such a timer is some ticks late.

## Attacks
None by anyone but the fix's author.
