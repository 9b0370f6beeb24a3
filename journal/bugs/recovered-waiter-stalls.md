# A waiter that is recovered at home stops growing

Found by a model testing recovery. [Calls that stand](../standing-calls.md) brought it. Still open.

## How it shows
A guest with `--recover` has a thread in the open of a named pipe when its only host crashes. It is replayed on its home of 1 GB, and then grows.
At 805 MB it stands still, and `roam why` gives no reason. It goes on only when somebody opens the pipe, so if it is to do that itself, it hangs.

| size | how it got home | at 1505b09d | now |
|---|---|---|---|
| 760 MB | a replay | not tried | it grows |
| 830 or 900 MB | a replay | 900 MB grows | it stands still |
| 900 MB | a clean shutdown | not tried | it grows |

## Cause
By reading: `end_recovery` leaves a process with such a wait under home's own runner. [The larger limit for waiters](waiter-killed-at-home.md) depends on `is_waiter_at_home`,
which only `take_over_call` sets, for a call that stands in the image. If the wait began after the image, the replay keeps a guest's grant.

## A fix that was weighed
Set `is_waiter_at_home` when a replay ends under home's runner. The runner cannot tell such a waiter from any other replay there, and the flag also keeps guests from the disk.
That would trade this wait for [a death](waiter-killed-for-neighbour.md), so it was not built. Home would have to name the waiters.

## Test
`tests/cases/recovered-waiter-stalls`, which is expected to fail.
