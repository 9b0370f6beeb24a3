# Rejoining: an outage costs its own length

## The problem
A switch that restarts near home cuts it off from every host. Under `--recover`, home gave each link up after 7 s, the healthy bodies were destroyed, and all their work
since the last image was done again: up to ten minutes each. A process with 25 s of work behind it made no new step for about that long after the link was back.

The bodies were already frozen by then, and already went on after a pause of home. What was missing was a link that outlasts its connection, and a rule for when to wait.

## The link
| option | why, or why not |
|---|---|
| keep the TCP connection, and do nothing more | It numbers and acknowledges already. But before Linux 6.15 its retries back off to two minutes, a kernel that has lost its route gives up, and a firewall that has restarted drops or resets it. Not built |
| number each message, and keep replies | Each user of the link would need to know what may be sent again: calls, replies, revocations, pieces of files, gates, the urgent lane, half-sent batches. Not built |
| **number the bytes**, below the batches and above TLS | The reader and the writer only see a slow connection, which they had to cope with anyway. Built: `net/src/resumable.rs` |

Each side keeps what it has written until the other acknowledges it, which rides on the lease's renewals. A window would need acknowledgements that overtake it, or both sides could block. Instead
the oldest bytes go beyond 5 MB, which is twice what the two sockets can hold. If a resumption ever needed more, it would fail, and the bodies be replayed.

Home dials after 2 s of silence, or at once after an error. When TLS is up it stops reading the old connection, says how many bytes it has had, and hears the same of the runner. A resumption grants no lease.
Nor is one granted until all that was queued in the outage has been written, so a body whose process was killed or stopped meanwhile does not run again.

A runner takes a reset for the end of its keeper, as before, but only after 5 s without a new connection. Without the flag nothing is kept or dialled, and the wrapper takes the place of the lock in `tokio::io::split`.

## When to wait
Home cannot tell a cut from a crash, and a single lost host must still be replayed within 10 s. So it counts (`protocol/src/rejoin.rs`; the table is in [docs/recovery.md](../docs/recovery.md#when-home-is-cut-off)).

- Counting the job's links is not enough: a job with one host has always lost all of them. So the daemon tells its keepers when it has heard no gossip for 4 s. Its list of members would be too slow, at 7 s or more for each.
- A home with a single peer blames the peer.
- "Half" needs three. Two hosts that fail together are what the two copies of an image are for, and those processes would otherwise wait 90 s for nothing.
- Waiting for as long as the replay would take was considered, since that is at most twice the best choice. It would replay processes that mostly sleep in every outage, and it decides for each process where a link is shared. Not built.

## A paused host
Its runner used to be killed by a timer, so that it could not release a body that had been [replayed meanwhile](bugs/body-beside-replay.md). That also killed the bodies that home waits for, so it is gone.
Each body's own timer still stops it. The runner now looks at that timer just before it lets a thread go. If the timer expires after the look, the kernel has a trap pending for the thread, which stops again at once.

## Figures
`roam-bench outages --nodes 6 --runs 1` on five cores, with 2,000 processes that each take a step a second. One run:

| cut off | lost | replayed | two seconds at full speed are over |
|---|---|---|---|
| home, for 10 s | 0 | 0 | 2 s after healing |
| home, for 60 s | 0 | 0 | 2 s |
| home, three times for 10 s | 0 | 0 | 7 s at worst; the cause is not known |
| three of six hosts, for 60 s | 0 | 0 | 2 s |

A job of twelve Monte Carlo workers under automatic placement had 85% of its speed in the first 3 s after a cut of 42 s, and 95% in the next.

A second run, at ca835ef6 with `--seconds 600`, shared six cores with another lab. Home was cut off for 10 s, for **ten minutes** and three times for 10 s, and three hosts for 60 s.
Nothing was lost or replayed, and the two seconds at full speed were over 2 s after each healing.

Without the flag, `roam-bench mixed --nodes 48` on 32 cores gave 6.03, 6.11 and 6.21 million calls a second, against 5.85, 6.07 and 6.20 with the commit before, run alternately. The copy that the flag adds has not been timed alone.

## What the checks found
- The model (`sim/tests/rejoining.rs`) runs the real buffer through three connections that stall or break at any time, in about a second. It catches a home that reads on after it has given its count, and a host that thaws on resumption.
- Wrong guess: that a resumption which fails after TLS is up is rare enough to be final. A second outage at that step outlasted the runner's 10 s of patience for a greeting, and cost a replay.
  Now only a refusal is final, and attempts are numbered so that a late greeting cannot displace a newer one.

- With home's interface down for 40 s, its kernel had dropped the connection, so waiting for TCP alone would not have done. The process rejoined in the middle of 3 MB reads and writes, with the right checksum.

## Tests whose expectation changed
- `three-outages-kill`, `replays-stuck-at-home` and `home-outage-kills-recoverable` are about replays after an outage. They now set `outage_seconds = 0`, and are otherwise as they were.
- `recovery::a_host_that_was_only_paused_` looked for the runner's pending SIGKILL, and now looks for the body's pending stop. `rejoining_matrix::a_paused_host_comes_back` shows that the woken runner does not release it.
- The checker lets a body sit out a fault only under the flag, if home was parted from three nodes or from both of two, and the process was listed as recovering within 10 s.

## Not done
- A single host that is back during the replay loses, although its body is further on.
- A host that comes back with another address is not dialled there, so its processes are replayed.
- A job whose hosts have all crashed for good, in a cluster with no other node, waits for `outage_seconds` before home replays it.
- A home that never comes back leaves frozen bodies for 16 hours instead of 10 minutes, and their runners delay an upgrade to another protocol for as long.
