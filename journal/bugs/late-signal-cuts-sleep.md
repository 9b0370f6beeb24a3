# A delayed signal ends a sleep that began long after it was sent

Found by a model testing f5c7b585, which brought it. Still open; no fix has been tried.

## How it shows
A guest calls `alarm(1)`, computes for 2 s and calls `sleep(3)`, while its link is out for 2.2 s. When the link is back, the sleep returns
with all 3 s left. At 1505b09d the handler is as late, but the sleep runs its course. Without a fault the gap is short: a `poll` that began
0.1 ms after a timer's end failed in 17 of 50 rounds, and one that began 0.3 ms after it in none.

## Cause
A handler that meets a wait on its way home ends it, however long ago the signal was sent. That is the price of mending
`signal-slips-before-poll`: if an old signal left the wait alone, a program that had just looked at its handler's flag would sleep through it.

## Test
`tests/cases/late-signal-cuts-sleep`, which is expected to fail.
