# The placement policy

This tells of the first placement, which was [replaced](grants.md). Its code and its simulator are in b2a965d.

Simulated figures come from `cargo run --release -p roam-sim`, which runs the real policy. It assumes that a move costs 10 ms plus
its bytes at 118 MB/s, that a process is frozen throughout, and that calls are free. Each variant is the real code with one sense
taken away. Efficiency is the median of five seeds, against one machine that starts all processes at once.

| 24 one-core nodes, 50 MB; simulated | 500 × 2 s | 400 × 0.5 s | 60 × 20 s | 30 × 20 s, all equal |
|---|---|---|---|---|
| **as built** | 0.999 | 0.990 | 0.920 | 0.622 |
| no siblings: each process must prove itself at home | 0.515 | 0.171 | 0.939 | 0.614 |
| no invitations: gossip alone tells of idle cores | 0.588 | 0.285 | 0.875 | 0.611 |
| placement at birth only | 0.999 | 0.990 | 0.920 | 0.416 |
| two processes for each core, to hide the gap between them | 0.968 | 1.007 | 0.839 | 0.622 |

## Siblings
The first few processes of a program run at home. Once one has computed for 30 ms without forking, later ones are held at their exec
and leave with next to no memory: 170 MB in all for the sweep, against 9,394 MB if each first runs at home. Forked copies are a kind of
their own, so a shell's children, which exec at once, are never held. A short member raises the number on trial by one, so helpers are
soon under no limit.

## Invitations
The only binding message is a home's request and the host's answer. Push and pull differ only in what prompts it: an idle core on
the board, or a datagram from a host on which a core has just fallen idle. Standing requests at hosts were considered and not built:
they grant cores that nobody wants any more, and need state for every pair of home and host.

A home never has more requests open than it has processes to send, and a host counts its grants, so stale news costs a refusal at most.
With 300 crowded homes and 20 nodes that fall idle together, all 20 had work after 2.0 s, in 20 moves with no refusal; with gossip
10 s late, after 2.4 s (simulated).

The guess was that the next process would have to be on its host before the last one ends. A second process for each core gains 2% for
half-second tasks and loses 3 to 8% in the tail of longer ones, so it is done only for [brisk jobs](gaps.md).

## Shares
Homes publish how many cores each job has and how many processes wait. Every node divides the cores in use among researchers, and each
researcher's part among their jobs. Idle cores go to the poor first, which is enough for short processes. A job that is still short after
2 s claims exactly what it lacks; each host that grants a claim tells the richer job to stop a process where it is. Stopping costs no
bytes, and the process may go on in place. A second job on 24 cores full of endless processes had 11 cores between its second and fourth
second and 12 from then on, with 11 processes stopped (simulated). Homes send each other their demands directly, since with old news of
the other's count both would take too much.

## What the lab showed that the simulator had not
- **A starting program looks idle.** It waits for its libraries, so two of seven hosts took a second guest after 0.2 s, and kept both.
  A guest's load now stays until it has computed, and while its runner is fetching any file.
- **A pipeline was shipped.** `head -c 1G /dev/zero | cat | cat | md5sum` is four busy processes on one core. Moved, it took 160 s instead
  of 3.8 s (on an overloaded machine, which makes round trips worse). A process whose reads and writes would take twice its CPU time, at
  100 µs each and 100 MB/s, now stays at home, or returns there. The counts are the kernel's own, from `/proc/PID/io`.
- **Leaving costs the owner.** Guests yield the core at once, but sending 800 MB at 1 Gbit/s left the owner 0.89 of it for 7 s. While the owner
  uses every core the sender now rests 55 times as long as it works: the owner kept 0.977, and the guest was gone in 44 s. (In that run
  the owner dipped to 0.95 near the end, probably because other labs on the same core hid the owner's load and the pacing let go. Its
  threshold was lowered; the run was not repeated.)
- **An owner's flicker sent guests away** before the owner counted as active. Only load that lasts 2 s does now.

## The last wave
A few waves of equal processes left cores idle in the last one: 0.62 for 30 on 24 cores, where one machine would share its cores evenly.
[The night](night.md) has the cure, and what it leaves.

## Marked cases for what is left
`tests/cases/start-passes-max-cores` shows three short workers that use 1.3 to 1.5 cores under `--max-cores 1`.
