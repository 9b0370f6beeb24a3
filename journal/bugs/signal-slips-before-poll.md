# A guest's handler runs just before the `poll` that it should cut short

Found by a model testing real programs, at 1505b09d. Still open; no fix has been tried.

## How it shows
A local `rsync -a` (3.5.0) of three files stands still as it ends: the receiver is in a `poll` of 60 s with no signal pending, and the other two wait for it.
No run was watched until that timeout.

| run | stalled |
|---|---|
| without roam; `--on home` | 0 of 228; 0 of 160 |
| `--on n1`, nodes of one core, no fault | 1 of 9 |
| `--on n1`, nodes of two cores | 0 of 80 |
| `--shuffle 1500 --recover`, nodes of one core | 5 of 6, one of them with no fault |

It breaks B13 in practice. Linux allows the outcome, but natively the gap is a few instructions.

## Likely cause
The generator ends the receiver by SIGUSR2. A program that looks at its handler's flag and then polls misses a signal that falls in between.
Away, that gap is as long as the trip home: a signal that reaches the deputy before the call has it withdrawn, and the call is made afresh after the handler.
A wait that the body had entered already could end with EINTR instead. That rsync's stall is this race is inferred from its state, and from the program below.

## Test
`tests/cases/signal-slips-before-poll`, which is expected to fail. It does the same in a few lines. In each of 3 runs, 3 of the first 9 to 14 children slept through the signal, and 0 of 300 without roam.
