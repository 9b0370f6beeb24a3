# Leases and their timings

## The problem
A parent must see its child's loss within 10 s of the host's death, and no healthy process may be taken for lost. Gossip
cannot do it: SWIM's usual suspicion time at 1,000 nodes is 12 s. So each keeper and runner hold a lease of their own, on
the link that carries their calls, in a lane that overtakes everything else.

## The timings
| | | why |
|---|---|---|
| the runner asks for renewal every | 0.25 s | each answer also carries a stamp for the clock |
| a move is given up, if its destination is silent for | 2 s | the frozen process may be a parent with a loss to see: 7.3 + 2.3 s is still within 10 |
| bodies freeze, counted from the last request that was *answered* | 5 s | a pause or cut of 3 s must cost nothing, even with a retransmission after it |
| home declares the host lost, counted from what it last *heard* | 7 s | 2 s after the freeze, and 3 s before the promise |
| of a gap between two looks at the link, home counts at most | 1 s | a home that was paused does not blame its hosts |
| TCP retransmits at least every | 1 s | or its back-off would outlast a cut that has healed |
| frozen bodies, and the connection, are kept for | 600 s | home may only be asleep |

The runner counts from when it asked and home from when it heard, which is later. So no clocks are compared, and no delay
can make a lease last longer. The 2 s between freeze and verdict pay for the 1 s that home may count just after a pause,
the 0.25 s between the runner's looks, and the parking itself.

The lease is not what keeps two copies from running: a lost process is ended, not restarted, and a move needs the old
host's word that it is frozen. The lease makes a process that its parent has seen end stop using its host.

## How it is checked
- **A model of the lease** (`crates/sim/tests/model.rs`) runs the real `Lease` and `Vigil` through every order of ticks,
  requests and answers over 18 s, with home asleep for any of them: 2,634,538 states.
- **A model of the hand-off** runs the real `Custody`, `Turnstile` and `Tickets` with two hosts, two writes, four moves or
  signals and two faults: 5,726,841 states. Both together take about 20 s.
- **The same hand-off in time** (`crates/sim/src/custody/timed`) adds the real lease and clock, delay, cuts, pauses, drift
  and restarts. 110,000 seeds made 4.4 million moves, 121,294 lapses and 45,502 losses. The slowest verdict on a dead
  host took 7.34 s. `make test` runs 10,000 seeds, in about 10 s.
- The last two each have four flaws that they must find. The steps *between* the real parts are written a second time for these models,
  since the keeper's own are woven into ptrace. That the keeper takes the same steps is for the fault points to show.

## What was guessed wrongly
- *That capping TCP's back-off is free.* The kernel gives a connection up after 15 retransmissions, so the cap cut its
  patience from a quarter of an hour to 15 s. A home that is only paused never shows this, because its kernel still
  acknowledges. A suspended one lost every process. `TCP_USER_TIMEOUT` now leaves the decision to the lease.
- *That a runner which never waits for a guest cannot be held up by one.* Reading a body's memory takes its lock, and a
  guest that yields to a busy owner may hold that lock without running. We saw the runner blocked for 18 s.

  | option | |
  |---|---|
  | renew from a thread and a connection of their own | not built: the lease would hold while the runner could do nothing, not even send the guests away |
  | never read a running body's memory | not built: any other thread of it can hold the lock |
  | lift `cpu.idle` from the guests while the runner is stuck for 0.2 s | chosen: nothing lost, and a starved guest came home in 3.4 s |

  The price falls on the owner until the guests have left. Eight processes that do nothing but take that lock, and were
  not allowed to leave, got 5 s of one core in 20 s, on a machine that was itself overloaded. One that only computes
  got 0.06 s.

## What remains
- A paused host cannot freeze anything. Its bodies wake together with their runner, and compute until it has looked at the
  lease. Home does not hear them.
- Kernels before 6.15 cannot cap the back-off. There, after a long suspension of home, a host may stay silent for more than
  7 s, and be lost. This was not tried.

## Old bytes are no sign of life
The keeper first counted silence from when bytes *arrived*. The checker then saw a loss reported 10.8 s after a pause: the host
had been cut off just before, and when the cut healed its kernel delivered what the runner had sent long ago. Counting from the
last proven moment alone is unsafe, since a late request would then be granted a lease that outlasts the verdict. So each renewal
carries a token that the next request echoes; a host is also lost 8 s after its newest token, and only a request with a token under
1.5 s old is granted. A unit test and a lab test came with it, and these two later:

- **A model** lets the network deliver any old request at any time, and grants it as if it had just been made: 1,018,500 states.
  Queues of requests and answers, as in the first model, were reckoned at hundreds of millions of states and not tried.
- **The simulation** had hidden the bug: it counted a host's death from the last bytes that *arrived*, just as the keeper did. It now
  counts from when the runner last ran, paused hosts included. Without the echo it fails at seed 48, and if old requests are granted,
  at seed 6,433. With it, 510,000 seeds made 20 million moves and 211,874 losses with no finding. The slowest verdict took 8.30 s.

A round trip that stayed between 1.5 and 8 s would be granted no lease and yet not be lost, so its bodies would stay frozen. That is
from reading; no queue in the lab is so long.
