# A guest was killed on its host while a sibling arrived

## How it showed
With [trusted-allocation-kills](trusted-allocation-kills.md) mended, the case `home-filled-at-once` still failed in one run of six: a worker ended by SIGPWR. Workers now leave at 200 MB,
two are sent to the host of 1 GB, and they grow to 700 MB there. In a copy of the case with shorter sleeps and more labs on each core, a guest was killed in 2 rounds of 150.

## Cause
The runner's trace showed two.

1. Memory is granted to a job, and the runner hears of a move only when its image comes. Until then the first guest could grow into the room that was granted for the second. It was paused when the image came, at 695 MB,
   but the second's pages came all the same. With a reservation it was no better, since the daemon granted its bytes again, on top of what was in use, when the process arrived.
2. A guest that had been paused was let go on with 12 MB of room. It had not grown since the last look, so the runner slept for 4 ms, which became 6. It filled 113 MB in that time, and 108 MB were ungranted.
   A core of this machine fills up to 22 GB of huge pages in a second.

## Fix
1. Before the first pages come, the runner checks that they fit in the job's limit, give or take 32 MB. If not it asks the daemon, and without a grant in half a second the move fails and the process stays where it is
   (`confirm_arrival` in `host/src/growth.rs`). The daemon no longer grants a reservation twice (`Ledger::redeem`).
2. The runner looks after 1 ms once it has let a guest go on, and after 2 ms at the latest when no room is left.

With the second fix alone, 5 rounds of 150 still had a kill. With both, none of 300 had.

## Test
`a_guest_that_grows_into_the_room_of_a_sibling_on_its_way_is_not_killed` in `placement::memory` holds a move after its reservation, and fails without the first fix.
`a_guest_that_begins_to_grow_at_its_grant_is_seen_before_it_is_a_tenth_over` in `growth.rs` is for the shortest pause. The look after a guest goes on has no test of its own.

## Cost
A move to a host that has filled meanwhile fails after half a second. On a host with under 128 MB to spare, each runner looks up to twice as often, which adds to [cached-input-kills](cached-input-kills.md).

## What is left
A family's template and the image of a replay are not checked in this way. A runner that is 5 ms late on a host of 1 GB can still be too late for huge pages.

## Attacks
Only read, and nothing was run. While an arrival waits for its grant, its bytes already count against the siblings' limit, so they are paused and cannot use the grant up. A refusal comes before the commit, and so loses nothing.
The check is skipped while the job uses under 32 MB there, and so trusts the first grant. Arrivals that wait together each ask for the bytes of all, so all can be refused where one would fit.
