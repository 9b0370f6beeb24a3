# Placing a job of 20,000 processes

## The problem
After every event the scheduler walked all of a job's processes some 25 times, on the keeper's tracing thread, which also sampled them. For a loop of scripts on 30 nodes that was 27% of the thread's time.
A large allocation walked them again. And a saturated home held back every process, also those that make no calls.

## What was done, and what each step gains
`roam-sim decisions` runs one job with four processes for each core, and times the real scheduler. These are single runs on a machine whose other cores were all busy.

| step | 200 on 10 nodes | 2,000 on 100 | 20,000 on 1,000 |
|---|---|---|---|
| a *review* of everything, which every event used to cause | 50 µs | 1 ms | 98 ms |
| a *top-up* in its place: count again only the places that events have marked, and give their idle cores to the oldest newborns | not used | 4 to 9 µs | 85 to 121 µs |
| a review that leaves out the middle of the queue, and finds hosts by hash (measured only together) | 41 to 52 µs | 1 ms | 38 to 42 ms |

Reviews now come at a pace that falls with the job's size: 39 a second in the second job, and 10 or fewer in the third. A job of up to 200 processes is still reviewed after every event.

**In the keeper,** a job of over 32 processes has a thread for samples and decisions. Hosts' reports, ends and grants are queued for it. A birth, an exec or an allocation needs its answer at once, and takes the scheduler's lock.
So a process at home or on the move awaits the end of a review before its next step, and its thread serves others meanwhile. A guest's fork or exec can still make its thread wait for one review.
A command whose siblings were short is not sampled in its first 20 ms, while home has 2 GB of room and the brake has stopped nobody.

Two other ways to answer a birth during a review were weighed, and not built. To hold the newborn until the verdict makes short commands pay for a hold at random. To let it run lets a worker grow before it leaves.

**Saturation** is judged for each program. Before, a majority of quiet guests let callers leave without bound, and a majority of callers held the quiet ones (`crates/sched/tests/saturation.rs` has both).
The keeper counts as busy only as far as its busiest thread wants a core, since its CPU time is now spread over many threads.
That test showed a further fault: each caller counts as an eighth of a core, so that a core gets no more than eight, and a host whose callers used less than that was taken to be starving them. Its idle cores were then not used.

## What is left
- **A review still grows with the processes that run or sleep**, by some 5 µs each. Its profile is flat: two dozen passes, each of which misses the cache for every process. Only a policy with few rules can do without them.
- **A stale vacancy still costs a round trip.** Claims are made side by side, as many as the job could use at once, so this shows only when a job wants few cores. Not measured.
- With 60 scripts of short commands at once, the placement thread still has a tenth of the keeper's CPU time, about half for samples and half for reviews.
- Departures in flight are bounded as before, by 32 MB of small images, which is 256 at most.
- A review used to leave on home's link the images that it only had in mind, so that a top-up could find it full. Home is now counted again. That was found by reading, and has no test.
- [Loans](lending.md) and [futile guests](futile-guests.md) have added a pass each.
