# A guest that kept blocking its runner took the owner's core

## How it showed
A hundred threads queued up in `mprotect` while another made calls. Long after the ration of lifts was used up, the owner had 35 to 39% of his core.

## Cause
A runner that had been blocked for 1 s got a lift [whatever its budget](starved-guests-lost.md). That budget was also the runner's own, so each new job brought another.

## Fix
No lift is outside a ration. Of the 8 s for a blocked runner, the first 3 s are given at once, and the others only after it has been blocked for 1 s.
Beyond 4 s the job's guests are parked until enough has come back. They cannot block the runner then, so honest ones keep their lease. One that has queued up
more than the remaining 4 s of work loses it. The daemon passes the budget on to the user's other runners. A runner that is only busy gets no lift, and is not charged.

## Test
`tests/cases/blocked-runner`, and `races::an_owner_who_starves_the_guests_neither_kills_nor_traps_them`. By hand, the latter's eight guests also outlived 60 s of starving, and one then moved in 0.4 s.

## Cost
Speed: a user whose guests keep blocking their runners, for over a second at a time, has all his guests on that host parked for twenty times as long as the lifts took: 80 s at most.
Their handlers wait meanwhile, but they can be moved or killed. `FromRunner` and `Terms` have changed; both stay on one node.

## Lifts that trickled on
The case once failed on a busy machine, with lifts for 65, 36, 26 and 26% of its four spells. By reading, that was the parking of its 80 threads, which queue for one lock. Each had to be overdue for 200 ms by itself, and then got a short lift,
so the ration for slow steps was spread over half a minute. Parking is now one step. The failure did not recur in five runs before that change, nor in six after it, so this cause is not proved.

That ration was separate from the one for a blocked runner, until [the two were joined](two-rations-of-lifts.md).
