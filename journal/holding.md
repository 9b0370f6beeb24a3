# Holding

This tells of the first placement, which was [replaced](grants.md). Its code and its simulator are in b2a965d.

A job may start 2,000 processes on a home with room for ten. They must wait somewhere, cheaply, without deadlocking those that run.
Simulated figures come from `cargo run --release -p roam-sim memory barrier`.

## Who is stopped
Newborns of a kind that computes for long are held before their first instruction. A running process is stopped only for a node's memory,
for another job's share, or when home has four more busy processes than cores; for load, only once. Stopping every process beyond one for each core
would have made balancing trivial. It was rejected without a trial: partners in a pipeline would hand over at the pace of sampling, 100 ms.

A launcher may be waiting for a helper of a kind that is usually long, such as a forked shell. So the job's youngest process gets a trial at
home after 30 ms (2 s if its program has never been short). If it proves long, none does for the next 5 s.

## Memory
A process is expected to grow as large as its siblings, and both home and hosts set that much aside. Where nothing is known, a node that gets
within a margin of its limit lets one process go on and stops the other growing ones.

| 1,000 × 200 MB on 8 nodes of 4 GB; the fullest node's part of its memory (simulated) | one program | 1,000 programs |
|---|---|---|
| grow and compute | 0.15 | 0.93 |
| grow, compute, sleep | 0.26 | 0.95 |
| sleep, then all grow | 0.53 | 0.73 |

The last column first read 1.31 and 1.41: every unknown program got a trial, and a process with no expected size always seemed to fit. Trials of
unknown kinds are now limited for the whole job and need spare memory. That job is safe but slow, 480 s against 39 s, since nothing leaves young.

## Barriers
A process that sleeps frees its core, so barriers through pipes need nothing special. One that spins looks busy for ever. Three cures were weighed:
- Doubling the processes for each core whenever none has ended for a while. A job of ten-minute processes would fill every host's memory in minutes.
- Taking turns by stopping and releasing. It never ends, and makes repeated barriers as slow as the turns.
- **Credit in bytes**, which was built. A job that has started no held process for a while earns credit, and spends it on starting more beside its own.
  Small processes are cheap and large ones dear, which is how the harm is distributed too.

It earns 32 MB a second for each core if its processes look like pollers (a tenth of their time in the kernel, and not growing). Otherwise it earns 0.5 MB,
beginning after 45 s or three times its longest process, and may take only half of a host's memory during the first hour.

| 100 processes on 4 cores (simulated) | 1 MB, no work | 10 MB, 0.1 s each |
|---|---|---|
| asleep at the barrier | 0.4 s | 6.6 s |
| polling without a pause | 5.1 s | 14.7 s |
| computing between polls | 144 s | 541 s |

In the lab, on an overloaded machine, with 0.1 s of work each: 10 to 11 s through a pipe, 18 to 28 s polling every 20 ms, 27 to 41 s without a pause.
The last row of the table is the price of not being able to tell waiting from work. Its other side is that a job of long processes does crowd its hosts slowly, and so makes a
few moves in a cluster that is balanced.

## Found later, from outside
- A sleeping worker counted as working, and nothing else could start inside home's memory margin. So `seq | tr | cut | wc` hung on a
  home that another program had filled to 77%. A job that has been stalled for 3 s may now use most of the margin.
- A handled signal ended the hold of the thread that took it, and left the others resting for ever.
- A held parent saw a lost child late. It now runs for 3 s when one is lost.
