# The security review

roam's code was read against each line of the threat model. Then most attacks were written as tests, and twelve of
those tests were run on the binary from before the fixes: ten failed. Everything here was found by reading.

## Holes
"Seen" means that the test showed it on the old binary.

| | the hole | how far it was shown | the fix |
|---|---|---|---|
| 1 | **Any user could become root.** Only `roam run` itself gave up set-uid programs, and under a tracer that is root they take effect. A deputy runs code from a segment that its user can write | seen: a client that skipped the step was seized. The rest is reasoning | the keeper insists on `no_new_privs`, before and after seizing |
| 2 | **Any user could have any process seized**: connect, let that process end, and ask once a victim has its PID | seen, with root's `sleep` | the keeper checks whose the process is |
| 3 | A program that its user may not read was sent to the host | seen in the host's cache | non-dumpable processes stay at home |
| 4 | A process of root's job that dropped to another user kept the job's segment, and so a way back to root. One that hid its memory stayed away | seen for the first | both come home at that call |
| 5 | When an untraced thread execs, its leader vanishes with no status. The keeper would go on reading, writing and signalling that PID, whoever had it next | reasoning; a unit test shows the vanishing | `waitid` before each such use: 0.46 µs |
| 6 | The keeper read `/proc/PID/stat` as root for one process of a job about another, addresses included | reasoning; no test | only between processes that may leave |
| 7 | `roam events` showed the names of other users' files | seen: reasons were shown | reasons are for the user and root |
| 8 | A guest that overwrote the stub ran while the runner let `clone3` through, and made a user namespace | seen | a covered root, which the kernel takes for a chroot |
| 9 | Nothing limited a guest's PIDs | reasoning | `RLIMIT_NPROC` for each job, `pids.max` for all |
| 10 | 64 threads writing one 16 MB buffer grew the runner, which is outside the guests' cgroup, to 1,001 MB | seen | calls wait for the link; the test allows 256 MB |
| 11 | A home could grow a runner without limit, and the kernel might then kill the owner's programs | reasoning; the test reads the limits, and does not reach them | 4 GB, and an OOM score just under the guests' |
| 12 | Files that are mapped but evicted did not count against the cache, and a home could name any length | reasoning | a reserve on the disk, and room taken in advance |
| 13 | The gate allowed `MAP_HUGETLB`, which the memory limit does not count | reasoning | the filter |
| 14 | 35 bytes from a host made the keeper queue 256 kB, 65,536 times over | reasoning | pieces are read at the link's pace |
| 15 | 512 silent connections shut out everyone else | seen: a move failed, and `roam run` hung | the greediest source loses its oldest |
| 16 | Gossip could be replayed; any stranger was shown a node's certificate; node names went in the clear | reasoning | see enrolment.md |

## Why the keeper was still root
Running it as the job's user would have the kernel close 1 to 6, and all like them, at a stroke. But it holds the node's key,
and needs root for `map_files` and for frame numbers. So whatever it opened or read for a process needed the question "could its user?".
That question was forgotten again, and [the kernel now asks it](privileges.md).

The clerks fell into that trap. They copied a deputy's capabilities from `/proc`, where those of a user namespace look like real
ones, and a user can have a deputy enter one by writing to its mailbox. With `CAP_FSETID` so gained, a write left a set-uid bit in place.
A first try at proving it failed, only because the keeper lacked one of the 41 capabilities that were asked for.

One gap is left in 2. If the PID changes hands in the microseconds between the first check and the seizing, the second check
refuses it, and the keeper's exit kills that process.

## Fuzzing
libFuzzer runs on the stable toolchain, since Rust without `unsafe` needs no address sanitizer and the coverage flags are stable.

Ten minutes on each of the 13 targets, one core each on a busy machine, found nothing. Millions of inputs:

| call | daemon | enrolment | image | instruction | pages | relay | seal | swim | to_home | to_host | vdso | views |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 20.7 | 0.8 | 22.7 | 36.8 | 54.0 | 12.6 | 12.3 | 0.7 | 4.1 | 17.0 | 13.5 | 17.7 | 6.2 |

`swim` has since gone with `foca`; `daemon` covers the membership that took its place.

To see whether the targets can fail, five bugs were planted, each with 40 s from an empty corpus. Four were found: pages
written before their mapping (after 214 inputs), a datagram counted twice (274), a read past scratch memory (87,717), an image
over the stub (156,703). An overflow in the merging of `maps` was missed, and again with a seed: text is where they are weak.

They were run again on `41c227d`, after pre-copy, lending and the new membership: ten minutes on each of the 12 targets that there are now, with 0.6 to 49 million
inputs each, and no finding.

The fuzzers cannot reach the state machines of keepers and runners, which need traced processes. A scripted hostile peer would
have to follow every change of the protocol, so instead the real ones garble their own messages, in the build for fault tests.
With 600 seeds each way, 383 jobs were spoilt by their home and 375 by their host; nothing panicked, every one could be killed,
and an honest job between the same two nodes was unharmed.

## A second attack
After [the split of privileges](privileges.md), someone who had written none of roam attacked a lab as a user at home, as a user on a host and
as a guest. No way was found to read or change what is another user's. All but one of the successes denied service to others, mostly
because a limit counted things and not what each costs, or counted for each job and not for each user.

| attack | what happened | now |
|---|---|---|
| Eight loops of `roam ps`, beside another user's job of 600 processes | that job's forwarded calls fell from 5,212 to 21 a second | the keeper answers such questions in rounds, and rests nine times as long |
| 640 processes each map a sparse 2 GB file, which their keepers hash as root at nice -10 | `roam ps` hung, and another user's job of 45 s had not ended two minutes later | a CPU cgroup for each user's keepers |
| 5,600 processes with command lines that are not UTF-8 | the answer passed 64 MB, and the running job was listed as ended | command lines share 4 MB |
| 6,000 refused moves, each naming a file with a long path | 23 MB of history; three times as many would break root's `roam events` | reasons are cut at 1 kB |
| 100 commands of another protocol that never read the program that they are lent | a root process without capabilities, with a limit of 64 descriptors, could pass none (`ETOOMANYREFS`) | eight for each user, each counted until it is read |
| A sandboxed process makes a call that its filter refers to a tracer | it was made, where natively it fails with `ENOSYS` | roam's filters mark their own stops |
| Three jobs on a host of 1 GB each fill memory with `MAP_POPULATE`, which no pause interrupts | each job's limit was all that was free, so they reached the limit of all guests, and the kernel killed the largest: another user's | the jobs that have passed their grants divide what is free |
| 60 spinning jobs sent to one host | another user's guest fell from 99% of a core to 1.4% | a user's jobs without a core share one weight |
| 150 idle jobs on a host, and 12 that fork without end | its daemon used 0.6 of a core, and still answered in 0.07 s | no harm found |
| Ten jobs whose guests do nothing but call `getrusage` | their runners left another user's guest 6% of the core, and the owner 92% | calls are paced |
| A host's user tries `environ`, `maps`, `mem`, `fd`, `root` and signals on runners and guests, and looks for roam's files and cgroups | only certificates, settings, counters and the roster could be read | no harm found |
| Mapping sparse files until a host's cache disk is at its reserve | another user's move was refused | a share for each user |
| Spinning on `bind` while the daemon reloads | the node stayed down | the sockets are passed on |
| Silent connections to a host from home's own address | moves were slow, and none was refused | see below |

Lowering the hashing threads' priority would not have done, since a user may have 2,048 keepers. Putting a keeper in its job's cgroup would let the
user freeze it. A keeper also used to wait at its exit for such threads, when it no longer counted as a job.

Dividing a host's free memory among all its jobs in advance would leave no race, but a user's idle jobs would then take the room in which another's
honest job has to be paused.

Read for and not found, and so not run: a path by which the keeper's effective uid, which is root's, opens a file under `/proc/sys`; a
reused mount ID in lending; a terminal of another `devpts` in the word of a loss; a program that cannot be read, reached through `mem` across an exec;
a private file passing as public through a link.

## Closing what the second attack left open
**The cache's disk.** Public copies can be pinned just as private ones can, so both count. The daemon could have kept the accounts, but a runner
must work while no daemon is there. So each link keeps a locked list beside the daemon's socket, and a crash frees the lock. Adding up one
number for each job would count Python once for each of a user's hundred jobs, which is why the lists have names.

**The port.** A socket unit would have put the port in two places, and `roam.toml` could no longer change it. The descriptor store needs one line
in the unit. The first try failed its test, because the daemon already closed all that it inherited.

**A runner's CPU time.** A cgroup for each user's runners would not help: the guests' cgroup is idle, and yields to any sibling whatever its weight. Putting runners
below it, or under a quota, would let the kernel starve a lease. So a runner paces itself, and only by leaving new calls waiting, as it does when its link is full.
A fixed part would slow a job beside a guest that sleeps, so each other job is left four times what it has lately used, up to its own part.
Beside ten jobs that call `getrusage`, the guest now has 29% of the core. It is not half, since their guests and their runners each get a part.

**The flood.** The kernel's queue held 128 connections, and a first packet that it drops is repeated after a second. With three flooding processes, the first
move failed after 8 s. A queue of 4,096 alone gave 0.56 s, and once 2 s. The daemon now also turns out silent connections 32 at a time, without counting all
places anew, and a node that dials begins another connection every 50 ms until one is made. That gave 0.5 to 0.93 s, against 80 ms with the flood aimed at a closed port.
The guess that the rest is spent in the queue was wrong: one of 512 gave the same.

**Memory.** With the daemon stopped, three jobs of one user had another user's guest killed at the first try. Dividing what is free among jobs in advance
was rejected above. A cgroup for each user, with the same rule one level up, takes no room from an honest job.
