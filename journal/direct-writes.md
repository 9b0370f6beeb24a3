# Clerks: writes without the deputy

## The problem
2,000 processes away, each appending 64 bytes, got 25,000 writes a second out of a home with four cores: a quarter of what a
plain TCP connection and process for each gets. The keeper spent 35 µs on a call. Most of that is waking other threads and
cores, and touching memory that has gone cold since the process last called.

## What may skip the deputy
| doubt | answer |
|---|---|
| a read could learn of something that was done after a signal was sent, before the handler has run | only writes skip it. Their result says nothing |
| the disk may block, and with it the keeper's leases | the write is made by another thread, a *clerk*. ext4 has no `RWF_NOWAIT` for buffered writes, so there was no choice |
| a blocked clerk holds up others | one for each pipe, and up to four for each device |
| quotas, reserved blocks, clearing a set-uid bit | the thread takes the deputy's file-system IDs, groups and capabilities, but not its real ID, so the user cannot signal it |
| `RLIMIT_FSIZE` belongs to a whole process | a process that has one gets no clerk. The clerk looks again each second, for an outsider's `prlimit` |
| a full pipe, and SIGPIPE | at most `PIPE_BUF` bytes with `RWF_NOWAIT`, so a failure has done nothing and the deputy makes the call |
| a duplicate keeps `flock`s, `ETXTBSY` and a pipe's end alive | it is closed before the deputy's `close`, `dup2`, `exec` or `exit`, and at every ptrace stop |
| another thread is closing the descriptor | none is borrowed while such a call is in hand, or in a job whose processes share a table |
| closing a duplicate drops POSIX locks | it does not: they belong to a descriptor table. We had expected it to, and keep a test |
| on NFS and FUSE every close flushes, and takes the errors | local file systems only. tmpfs only within the keeper's cgroup, since pages stay charged to their writer |
| output after `wait` | the process's task waits for its writes before it looks at any stop |
| `/proc/PID/io` | the keeper adds its own count |

A process with the user's credentials, instead of a thread, could wear the limit and the cgroup too. It would need a ring in shared
memory and descriptors passed to it, and was not built. [What still differs](../docs/compatibility.md) is small.

## Each bottleneck in turn
Lab, 24 hosts, 1 Gbit/s links, 2,000 processes with a file each. The machine's own speed varied by half between runs, so each has the
bare reference beside it.

| design | writes a second | bare | what the profile said next |
|---|---|---|---|
| the deputy (8 hosts, busy machine) | 25,000 | 103,000 | |
| a clerk, awaited by the process's task (`3603709`; 8 hosts, busy machine) | 61,000 | | 13 µs of keeper for each, in cache misses: a task's state is large, and it is woken twice |
| the *chute*, which leaves the task asleep, and a 1 ms timer that gathers calls on the host (`e0f26d2`) | 208,000 | 162,000 | hosts spend 55 µs on each: the runner still wakes for every call |
| the runner naps instead; home waits for both clerks before it replies | 254,000 | 156,000 | hosts 30 µs. A fifth of the keeper is the placement policy, stirred by hosts that repeat themselves |
| the policy waits for its tick | 192,000 | 112,000 | a quarter of the keeper is reaching into each process's record |
| all that a host's writes need in one table | 386,000 to 402,000 | 152,000 to 164,000 | not profiled |

The third and fourth rows include the first half second, in which deputies make each process's first writes; the later ones do not.

**A wrong guess:** that the write itself and TLS would be the cost. Encryption is a few percent of the keeper. A message costs its sender 35 to 50 µs here,
because the whole way through the switch and the waking of an idle virtual core are done on the sender's time. So 24 processes on 24 hosts, which can share no
message, get 20,000 to 27,000 a second, and nothing counts but the size of batches.

**The nap.** A runner that has answered eight or more bodies for each core sleeps 100 µs at a time while they run up to their next calls. That
took its context switches from 0.9 to 0.24 for each call. It ends when a nap brings fewer than three calls, so bodies that compute pay once.

## Not solved
The target is four times the bare reference, and this is 2.5. In the last profile, one step before, the keeper's thread was busy 92% of the time, the two clerks 31% each, and
hosts about a third. Of the keeper's time a quarter went in reaching records, since cured, a fifth in TCP, a seventh in `malloc`, and a tenth in waking other cores. No part is large
enough alone. The next step is to give links and chutes threads of their own; the table of writers for each host is the state that would have to move.

Reads, `writev` and all other calls still take the deputy, at 40,000 a second for each job.
