# The owner's share of his core is close to its limit

Found by `make test` at 5a3304dc, in `placement::owner::the_owner_has_the_core_from_the_first_second_and_the_guests_leave`. Still open.

## How it shows
The owner had 96.6% of his node's CPU time, where the test wants 97%. It failed so again in 1 of 15 runs on four cores of a busy machine.
The share was about the same after one, two and three seconds, so the loss is steady, and not the guest's move.

| six runs each, in turn | share in the first second |
|---|---|
| 1505b09d | 97.8 to 98.7% |
| 5a3304dc | 97.6 to 98.3% |

## Cause
Not found. The node's daemon and runner probably take the rest, but nobody has measured them. The table hints that they have grown dearer, and is too small to show it.

## Fix
None. The test's limit is unchanged, so it can fail by chance.
