# A busy owner cost honest guests their lease

## How it showed
Once [lifts were rationed](stuck-guest.md), `races::an_owner_who_starves_the_guests_...` failed in 9 of 13 runs with six labs on six cores, and in none of 12 before.
Home said that the host had been silent for 7 s, and ended eight healthy processes.

## Cause
A starved guest that holds the lock on its memory blocks the runner. Such guests used up the runner's 8 s of lifts, after which lifts of 10 ms did not free it in time.

## Fix
Part of the ration is kept for a runner that has been blocked for 1 s, and its guests [rest](blocked-runner.md) before that is used up. Lifts for a blocked runner no longer count against
the user's budget for steps, which the guests then need in order to leave.

## Test
`races::an_owner_who_starves_the_guests_neither_kills_nor_traps_them`, which then passed 12 of 12 under the same load.

## Cost
See [the rest](blocked-runner.md#cost).

## Attacks
The first fix lifted a runner that had been blocked for 1 s whatever its budget. A hostile guest [took the owner's core](blocked-runner.md) that way.
