# A guest that grew fast was killed

A runner that is late no longer costs a life: see [cause-unbraked-growth.md](../cause-unbraked-growth.md). What follows is from before that.

## How it showed
Two processes grew to 1.5 GB, one of them on a host with 1 GB. In some rounds that one ended with status 158.

## Cause
The runner slept for as long as a core of 8 GB/s would take to fill all the room in the job's grant. That is harmless while the grant grows with the guest, in steps. But here the sibling at
home grew first, so the job claimed nearly all of the host while its guest was still small, and the runner slept for 100 ms. A core that fills huge pages at 10 GB/s then
passes the hard limit in that one sleep, if it begins early in it.

The case itself did not fail where this was traced, in over 60 rounds. With such a grant and a faster filler, the runner's trace there showed a guest go from 24 to 891 MB
between two looks, against a grant of 780 and a hard limit of 896.

## Fix
The runner sleeps for a quarter of that time, so a machine may be four times as fast as was assumed, and the looks crowd together as the room shrinks. While the job grows they come as
often as every millisecond, where it was four (`host/src/growth.rs`).

This still rests on a bound, now of 32 GB/s for a core. The kernel offers no harmless way to stop a guest at a size. On cgroup v1, a limit that does not kill makes calls fail. On v2,
`memory.high` also puts the runner to sleep when it writes to the guest, and with it the lease.

## Test
`tests/cases/late-growth` shows it only on a machine that is fast enough. The unit test in `growth.rs` does on any.

## Cost
A runner reads its cgroup's usage up to four times as often: every 25 ms with 800 MB of room, and never more often than every 4 ms unless the job is growing.

## Attacks
None yet. It still rests on the bound above.
