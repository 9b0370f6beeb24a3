# A simulated host of 1 GB runs out of memory

K28. Found by a model running 240 simulated storms.

## How it shows
Of 600 seeds, 46 and 230 ended with "has run out of memory". In both, a process of 360 MB arrived beside two siblings that had grown to 720 MB of a grant of 806 MB.

## Cause
The model, and not roam. A real runner [refuses such an arrival](crowded-arrival.md), and the model's let every move end.

## Fix
The model's runner refuses it too, with the same overdraft of 32 MB. The check is as it was. None of 240 seeds now overfills a host.
Seed 230 goes on to meet [a slow move](../cause-stuck-moves.md), as 22 others do.

## Test
`siblings_that_grow_into_the_room_of_an_arrival_do_not_fill_their_host` in `crates/sim/tests/storms.rs`.
