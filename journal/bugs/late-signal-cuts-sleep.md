# A delayed signal ends a sleep that began long after it was sent

Found by a model testing f5c7b585, which brought it. Still open.

## How it shows
A guest calls `alarm(1)`, computes for 2 s and calls `sleep(3)`, while its link is out for 2.2 s. When the link is back, the sleep returns
with all 3 s left. At 1505b09d the handler is as late, but the sleep runs its course. Without a fault the gap is short: a `poll` that began
0.1 ms after a timer's end failed in 17 of 50 rounds, and one that began 0.3 ms after it in none.

## Cause
A handler that meets a wait on its way home ends it, however long ago the signal was sent. That is the price of mending
`signal-slips-before-poll`: if an old signal left the wait alone, a program that had just looked at its handler's flag would sleep through it.

## A fix that was undone
A signal said when the deputy took it. If that was over 250 ms before a `nanosleep` or `clock_nanosleep` began, the sleep ran its course after the handler.

Python then [slept through an alarm](late-signal-slept-through.md) for as long as its sleep lasted, which is worse than an early EINTR.

## Test
`tests/cases/late-signal-cuts-sleep`, which is expected to fail.
