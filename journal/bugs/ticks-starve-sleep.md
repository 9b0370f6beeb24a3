# A fast timer keeps a guest's sleep from ending

Found by a model mending `signal-slips-before-poll`, and repeated by one testing that fix. It is at 1505b09d too. Still open; no fix has been tried.

## How it shows
`while (nanosleep(&left, &left))` for 0.2 s under a timer of 1 ms takes 0.21 s without roam. Away, 207 to 210 ms were left after a second, in 6 runs of 6.
A sleep of 0.1 s took 1.1 s or more under a timer of 1.5 ms, 0.3 to 0.4 s under 2 ms, and 0.16 s under 4 ms. A POSIX timer and a `select` loop do the same.

## Likely cause
A tick costs the guest more than 1 ms: the handler, its return and the next sleep each take a trip. So the next tick is pending when the sleep
reaches the deputy. That time does not count as slept, and Linux adds the timer slack of 50 µs to what is left, which therefore grows.

## Test
`tests/cases/ticks-starve-sleep`, which is expected to fail.
