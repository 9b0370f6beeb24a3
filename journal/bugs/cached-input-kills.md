# Runners' file caches filled a host

## How it showed
24 tiny jobs read one file of 128 MB on a host with 1 GB. Its kernel killed guests, another user's among them.

## Cause
Each runner kept up to 128 MB of file data, whatever the host had left. A runner is outside the guests' cgroup, so no grant counted that.

## Fix
A runner tells its daemon what its cache takes, and the ledger counts that as guests' memory. The daemon gives all caches together a quarter of what
could still be granted, in equal parts for each user and then for each job (`Terms::cache_bytes`). When guests grow or the owner needs memory, that falls, and
runners drop their oldest blocks. A cache may always have 4 MB.

The pages are not put in the job's cgroup. On cgroup v2 only a process in it could allocate them, so the sandbox would need a descriptor that can write to the cache.

## Test
`tests/cases/cached-input-kills`, and `the_oldest_blocks_make_room` in `crates/host`.

## Cost
On a host that is short of memory, more reads go home. `FromRunner` and `Terms` have changed; both stay on one node.

## Attacks
Two readers that started together in the cgroup v2 machine never finished, before this fix too. That was another bug: [starved-calls](starved-calls.md).

## The readers then took minutes
Nobody was killed, but one reader finished every 4 or 5 s, and the host was idle for most of the time. With all jobs under one user, the same work took 11 s.

Beside another user's guest, a runner is held to a part of the CPU. That part was worked out as if each other job's demand were its weight. The job that had the host's core, and the
other user's job, each wanted 4% of it, which outweighed all 23 jobs that had no core. Demand was also taken as four times the use, so the chores of idle runners claimed the whole core.

The cores are now divided by weight among those that want more than they get, after the others have had what they want (`cpu_limits` in `daemon/src/guests.rs`). That is done first for users,
and then for each user's jobs, whose demand is taken as only a quarter more than their use. `light_jobs_get_the_cpu_time_that_a_heavy_one_leaves_and_no_more` in `crates/daemon` tests it.

On a machine that was so busy that the readers took 27 s with no pacing, they took 30 s with it. What is left is the host's one core, of which the 25 runners' looks at memory take a quarter or more.
The case has passed in every run since, but took up to 53 s on an overloaded machine, and allows the readers 60 s. So it kept its mark until those looks were mended, as below.

A second reader put 1, 8 and 16 jobs that make calls, steadily or in bursts, beside another user's spinning guest on one core. None starved. The spinner had 42, 26, 73 and 68% of the core, against 42, 29, 77 and 77% before this change.
So eight steady callers take more than their user's half, as they did before. The division has no case in which it divides by zero, and gives nobody less than his part by weight.

## Idle runners kept looking
A runner looks at its guests' memory four times in the time that they could fill their room, which on a small host with many jobs is every few milliseconds. It did so even while all of them slept.

A body is now *dormant* while each of its threads is parked or in a call that the runner has yet to answer. Nothing can grow then. So while all bodies are dormant, the pause before the next look counts from when one stirs (`Guard::wait` in `host/src/growth.rs`).
No growth is seen later than before. The runners of 25 jobs that poll ten times a second took 31% of a core, and now take 10%. A thread that waits in the host's kernel, as for a private futex, does not count as dormant.

`tests/cases/idle-runners` counts a runner's wake-ups. `cached-input-kills` has lost its mark.

Three guests on a host of 1 GB were woken together, from a sleep and from a call at home, and each at once filled 900 MB of huge pages. All ended and none was killed, in 21 to 23 s against 21 to 24 s at a224000.
