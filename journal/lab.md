# The lab

Figures are from a 32-core VM (Linux 7.3, cgroup v1) that was also compiling, at load averages of 7 to 30. They are single
runs unless a range is given.

## Nothing in charge, and nothing to leak
`down` must leave nothing, even after a killed `up`. Named namespaces (`ip netns`) are mounts on the machine, and a
supervisor can itself be killed; either needs its own clean-up, so neither was built. Instead every namespace and mount
hangs on a process, every such process joins the lab's cgroup before it makes anything, and the cgroup's name is on disk
before the cgroup exists. `down` kills a cgroup and removes it. A test kills `up` at six steps.

The same idea chooses cores: labs side by side read each other's cpusets, so there is no registry to go stale.

`/etc/roam` and `/var/lib/roam` need mount points that the machine may lack, and must not be given. A read-only overlay on
`/etc` and `/var` supplies them in two mounts; binding each of their entries into a tmpfs would take over a hundred a node.

## How long it takes
| nodes, 1 Gbit/s links | `up` | `down` |
|---|---|---|
| 3 (three runs) | 0.10 to 0.11 s | 0.03 to 0.05 s |
| 24 (three runs) | 0.54 to 0.59 s | 0.17 to 0.26 s |
| 300 | 3.9 s | 2.4 s |
| 1,000, `--cpus 0.02` | 37 s | 12 s |
| 1,000, `--cpus 0.02`, with a daemon that does nothing | 19 s | 11 s |

`exec` costs 7 ms. With 300 nodes, crashing one takes 0.1 s; crashing 100 takes 3.5 s, of which they are frozen after 0.5 s.

The guess was that starting one `ip` and one `tc` for each node would dominate, and that netlink would have to replace
them. A profile of 400 nodes says otherwise: all `execve` calls are 6% of the CPU time, while making, setting and joining
cgroups is about 30%, much of it spinning on the kernel's one cgroup lock (v1 needs five folders for each cgroup). In `down`,
removing them is 40%. So the scripts for `ip -batch` stayed, being easier to read.

A second guess was that joining through `cgroup.procs` would cost an RCU grace period, and `tasks` would not. Both took
0.3 to 0.6 ms here. `tasks` stayed, since it is no slower and older kernels take a machine-wide lock for the other.

## Pause: the freezer never says "frozen"
A body waits for its runner in a seccomp notification that only SIGKILL interrupts. In a small program that does the same,
the v1 freezer still said `FREEZING` a second after the pause, so waiting for `FROZEN` would hang whenever a call is in
flight. Such a thread cannot get back to its program without freezing, so `pause` waits until no thread is runnable
instead, which took 5 ms. The same experiment showed `epoll_wait` returning `EINTR` after a thaw, without any tracer.

SIGSTOP was not an option: parents and tracers see it.

## Crash: the order matters
Killing a node's PID 1 kills the rest a little later, so a process could see its pipe close and write about it, and dying
sockets send FIN or RST. A crash is therefore: freeze, delete the link, SIGKILL each process, thaw. The switch routes with
fixed neighbours and a black hole as its default, so that neither ARP nor ICMP tells a peer that the node is gone.

## Links
`tbf` on both ends of each veth pair, with a bucket of 1 ms but at least one offloaded segment. One TCP stream from Python
got 957 Mbit/s on `--link 1gbit`, which is all that 1,500-byte frames leave, and 16.6 Gbit/s unshaped. A round trip between
two Python processes took 96 µs shaped and 91 µs unshaped.

## cgroup v2
The development machine binds its controllers to v1, so v2 was tried in an emulated machine (QEMU, Debian 12's Linux 6.1),
from a cgroup like a systemd session's: with processes in it and only `memory` delegated. Of the 24 lab tests that were
run (not the one that kills `up`), 23 passed. The other demands that an idle node use under 0.25 s of CPU in a few seconds;
it had passed there with a daemon that does nothing, so the real daemon's cost under emulation is the likely cause.
`make test` does not cover v2 on a v1 machine, nor v1 on a v2 machine.
