# Processes that fill their home at one instant were killed

## How it showed
Three processes of 200 MB each took 500 MB more in huge pages, on a home of 1 GB whose host was drained. Now and then the kernel killed one.
`placement::memory::processes_that_fill_their_home_half_grown_wait_for_a_host` failed one run in two for the same reason.

## Cause
Growers were held only once a sample had shown that home's last memory was gone. The 64 MB that are then left last a core for 6 ms, and the keeper
shares that core with the growers.

## Fix
The job's filter already stopped a process at each private `mmap` of 16 MB or more. That allocation is now granted there, or the process is held before it has
touched any of it (`sched/src/job/pledge.rs`, `holds.rs`). Home's room goes to allocations in the order in which they were made.

Many programs allocate far more than they touch, so an allocation cannot count for good, nor be refused for good:
- It counts in full until the process has computed for 20 ms or has slept. From then on, it counts as far as the process's pace would take it in a second.
  So it counts again if the process begins to touch it later.
- One that does not fit may be used all the same, by one process at a time, while 192 MB are left above home's last memory. After a wait of 10 s, that margin goes.
- Hosts are chosen without regard to it, so such programs still spread.

`brk`, `mremap`, `mprotect`, `MAP_NORESERVE`, small allocations and copies on write are still seen only by samples. Those now come twice as often on a nearly full home.

A cgroup for each job at home was weighed. It would take the job out of its user's session and that session's limits. On v1, a limit that does not kill makes calls fail instead.

## Test
`tests/cases/home-filled-at-once`, and the test above. Commit b63f5d1 had eased that test's workload from 700 MB at once to 200 and then 500. The first workload is back, as
`processes_that_would_fill_their_home_at_once_take_turns`. It cannot keep its wait for all three to be held, which needed them to grow in step until home was full. They now
finish one after another with no host, and the test demands that. `processes_that_allocate_far_more_than_they_touch_all_run_and_spread` guards against the opposite mistake.

## Cost
A sample and a decision for each large `mmap` at home, and one more file read for each sample. Processes whose allocations do not fit together run their first 20 ms one after another.
With less than 192 MB of room, a process whose allocation does not fit can wait for 10 s, even if it would have touched little.

## Attacks
Three workers took 500 MB each in huge pages on a home of 1 GB, four times in each of seven ways. None was killed with plain `mmap`, with a sleep between allocating and filling,
or with `MAP_NORESERVE`, `mprotect` or `mremap`. One was killed once with `brk`, and twice with pieces of 8 MB. With three jobs of one worker each, one was killed every time.
See [small-pieces-fill-home](small-pieces-fill-home.md) and [jobs-fill-home](jobs-fill-home.md).

Six JVMs, node scripts or numpy scripts that each reserve about 1 GB, on three nodes of 1 GB, spread and ended within 6 s. All this was on cgroup v1.

The tests were reviewed by someone else, and are as strict as the one that b63f5d1 eased. `take_turns` has its workload, its statuses and its check for kills, and must now
pass with no host at all. The half-grown test keeps its wait for all three to be held, and for a host to free them.
