# A delayed signal ends a sleep that began long after it was sent

Found by a model testing f5c7b585, which brought it. Mended.

## How it shows
A guest calls `alarm(1)`, computes for 2 s and calls `sleep(3)`, while its link is out for 2.2 s. When the link is back, the sleep returns
with all 3 s left. At 1505b09d the handler is as late, but the sleep runs its course. Without a fault the gap is short: a `poll` that began
0.1 ms after a timer's end failed in 17 of 50 rounds, and one that began 0.3 ms after it in none.

## Cause
A handler that meets a wait on its way home ends it, however long ago the signal was sent. That is the price of mending
`signal-slips-before-poll`: if an old signal left the wait alone, a program that had just looked at its handler's flag would sleep through it.

## Fix
A signal now says when the deputy took it. If that was over 250 ms before a `nanosleep` or `clock_nanosleep` began, the sleep runs its course after the handler.

## Cost
A program that looks at its handler's flag and then sleeps loses that sleep's time after such an outage, as it did at 1505b09d. Each signal is a number longer on the link.

## What is left
Other waits still end with EINTR for a late signal, since they might otherwise never end. So does a sleep that began less than 250 ms after it.

## Test
`tests/cases/late-signal-cuts-sleep`.
