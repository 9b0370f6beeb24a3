# What real desktops do to a node

## The problem
Trials on emulated Debian machines and in the lab showed what an institute's desktops would meet. A node whose address changed stayed listed as up, and got no work.
Two machines from one disk took turns as one node, unnoticed. IPv6 needed `address` everywhere. A suspend ended the guests by SIGPWR. `reserve_cores = 1` gave guests
the reserved core's sibling. `roam slots` counted nodes that could take nothing, and `roam doctor` passed a `confine` under which every job exited 125.

## A new address
The daemon checks every 2 s that the machine still has its address, and otherwise takes the one that leads to a member. In the lab it is listed there within 3 s.
Following the route itself was rejected: on a machine with two networks that depends on the peer, and the address would waver. An address that the machine never had is kept,
since a first machine behind a translator learns it from its peers. A member's new address closes the kept connection to it, or the first claim would wait 8 s on the old one.
The roster now follows addresses and serves as seeds, because the `seeds` file has those of the day of joining. Links do not survive the change.

## Twins
A record of one's own name at another address proves nothing: every node sees one after it has moved. So the node greets that address, and only an answer under its own name counts.
Two clones may well have the same generation, and then neither record outranks the other. So a member also sends back a record of equal rank if its address differs.
Neither twin is shut down, since neither can know that it is the copy.

## IPv6
One socket for both kinds, rather than two of each transport: ports are handed across reloads and kept by systemd, and the filter for floods already reads both headers.
A node still has one address. Temporary IPv6 addresses are followed when they expire, but not avoided.

## Sleep
| option | why not alone |
|---|---|
| logind's `idle` lock | it binds logind's own timer. A desktop with its own timer need not look at it |
| a `sleep` lock that blocks | it also refuses the person who asks |
| a `sleep` lock that delays | logind waits 5 s by default, and a large guest takes longer |

So `idle` is held always, `sleep` while no local session is in use, and a unit before `sleep.target` sends the guests away. NetworkManager takes the network down before
that unit starts, so one of its hooks does the same first. With that hook not running, an emulated machine lost its guest: its network was down 0.1 s before the unit began. The locks are held by `systemd-inhibit`, which spares the daemon a client of D-Bus. The cost is a `loginctl` every 2 s
on a machine that has work and sessions. No real GNOME or KDE was tried.

## Whole cores
The owner's load is counted in whole cores, and the jobs' cpusets leave out that many, siblings included. Counting alone would not do: the kernel would still spread the guests over
every core. The owner is not pinned; the kernel prefers an idle core. With `slots` set the topology is ignored, since a lab's nodes and an administrator's count both mean CPUs.
No machine with siblings could be had, so what a guest costs an owner there is not measured, and the test shows a made-up topology to a node.

## Which nodes fit
Gossip has a tag of four bytes for a CPU's class. The class itself is about 40, in every report of every round. So a listing asks one node of each new tag, and remembers.
A cluster of one kind asks nothing. The doctor tries only `native` and the four levels as baselines.

## Joining
A token's count of uses, and the cluster's fingerprint in the token, are written after the old fields, so earlier tokens and records are still read.
A repeated `join` asks nobody, so that a playbook does not use the token up. It cannot know that the node has been revoked.

## AppArmor
The profile is shipped but not turned on. A job inherits it, so it gives every user the user namespaces that the distribution had taken away. That is the administrator's choice.
It needs AppArmor 4, which Debian 12 lacks, and has not been loaded anywhere.

## A daemon that could not be restarted
`make check-package` had not been run since each user's keepers got a cgroup below the unit's. It now failed at the first restart under a job, with `219/CGROUP`, again and again:
on cgroup v2 a cgroup that hands down controllers can hold no process, and systemd starts the daemon in just that one. So a crashed daemon stayed down for as long as any job of its home ran.
No lab shows this, having no systemd. `DelegateSubgroup=` is made for it, but came after Debian 12's systemd. The unit now takes the controllers back when a daemon has ended.
The next keeper hands them down again; until then the older keepers share the CPU by threads and not by users.
