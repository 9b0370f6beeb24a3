# Answering for files on the host

## The problem
`chatty` scored 0.31 with only 24 processes. Half of its calls were reads, seeks and `stat`s of a file that never changed, each
took 200 µs, and all queued for home's one core. But a cache that is ever stale gives a wrong answer, and nothing tells the
keeper who reads, writes or shares what.

## Hearing of changes
| way | verdict |
|---|---|
| Trust an answer for some milliseconds, as NFS does | Wrong: `touch flag; echo go` breaks it. |
| Hold a kernel lease | Misses `chmod` and `rename`, and makes a native `truncate` fail. |
| inotify, read before each reply | Exact only if every path to a host remembers it: replies, signals, thaws, moves, and the clerks' short way. |
| inotify, read for each batch's preface | Chosen. One `poll` a batch, in the one place that all messages pass. |

The preface cannot carry the revocations themselves, since the grant that one revokes may be in the same batch, and the lease's
lane overtakes both. It carries their *count*, and a runner that has had fewer answers nothing until they come.

inotify misses writes through a mapping, and does not say how a file was opened. So each open of a lent file has the keeper ask
the kernel whether there is a writer, by taking a read lease and giving it back.

**Paths.** The runner does not know what `stat` means. It remembers the deputy's real outputs for an equal packet, so permissions,
security modules and new flags need no code. The keeper only walks the path, *before* the call, to watch all that it depends on.
Processes with the same credentials share the answers, which is what helps a program's start: each path is asked for once a process.
Failed `open`s are left out, because a full descriptor table changes their error.

## The look for writers gives a wrong answer
While the lease is held, anybody's `open(O_WRONLY | O_NONBLOCK)` fails with `EAGAIN`. We thought that a microsecond was too short to meet,
but each wish for a file that was being written made a fresh look, and so did the open that came with it.

| way | verdict |
|---|---|
| Ask how the file was opened | Neither inotify nor fanotify says. |
| Search `/proc` for writers | Misses descriptors in a socket's queue, and costs a walk of the machine for each open. |
| Revoke at each open | Lending again takes the same look, and an input that many processes open would never stay lent. |
| Never lend a file that has had a writer | Loses every file that a job writes and then reads, and those that reuse its inode. |
| Leave it alone for a second, and twice as long each time | Chosen. Rare, but **not exact**: [what remains](known-issues-at-b1890f55.md#exactness). |

Lab, two runs of 10 s each, with a guest that opens, reads and `stat`s the file and a writer at home that opens it a million times:
102 and 134 opens failed before, and none after. Only the pauses have a test, since the race can still be lost.

## The position
`read` moves a position that lives at home, and that a parent, a sibling or a stranger may share.

| way | verdict |
|---|---|
| Keep every position on the host; write it back before each call, and look again at each reply | Right for processes that take turns. Wrong for workers that read records from one descriptor at once, which Linux keeps atomic. |
| Ask the kernel whether the descriptor is shared | It does not say. `kcmp` against every descriptor on the machine misses those in a socket's queue. |
| Know where the descriptor came from | Chosen. |

Away, the runner sees every call. At home the keeper sees no `open`, so it lists the files that are open at each fork: any other
is the process's own. Stopping `sendmsg` and `recvmsg` would slow down programs that never leave, so it stops `socket(AF_UNIX)`
instead and assumes the worst. The lists are rationed, since a job of 10,000 `true`s would pay for them and gain nothing.

The cost of caution: one `system()` makes all open files shared for good, even those that close on exec.

## What to fetch, and when
`make bench BENCH=answers`: lab, 1 Gbit/s, a quiet machine, seconds for three runs in a row (Python: five), with the calls that
went home. The first column is `8dd8f0b`, and the second is the design of `705a240`; the other two losers were one-line patches to `reads.rs`.

| program | nothing lent | lent at first use | only the block missed | the whole file | chosen |
|---|---|---|---|---|---|
| Python importing numpy | 4.24 (13,039) | 2.62 (5,619) | 2.48 (4,729) | 2.43 (4,729) | 2.52 (4,729) |
| `sed`, 32 MB in 4 kB reads | 6.86 (25,551) | 1.22 (641) | 1.55 (2,611) | 1.20 (538) | 1.20 (571) |
| `md5sum`, 32 MB | (3,662) | 0.67 (649) | 0.76 (1,503) | 0.68 (593) | 0.68 (591) |
| 100 records of that file | (1,929) | 0.41 (1,372) | 0.38 (1,303) | 0.69 (1,209), 36 MB sent | 0.43 (1,303), 3 MB |
| `grep` in 300 small files | (5,153) | 1.06 (3,325) | 0.94 (2,366) | 0.99 (2,364) | 0.89 (2,365) |

The run with nothing lent was cut short, so its last three counts are from a busy machine. Times differ by 10% between equal designs.

- **The grant comes with the `open`.** Wishing at the first read needs no hook at home, but makes three trips of a file's two.
- **Read-ahead doubles while reads follow each other**, to 1 MB. Whole files, as mappings use, are no faster for a stream and cost twelve times
  the bytes for a few records. Scattered small reads of a file that is larger than the cache go home as before.
- What is left of Python's start is `open`, `close`, `mmap` and `sigaction`. `close` could be answered at once, but that is write-behind.

## What a call costs
A lent read takes 28 µs, against 231 µs forwarded and 0.6 µs natively. It takes 6 to 9 µs on another virtual machine, where a native
`getppid` is twice as fast. The runner's profile under `chatty` is flat but for the switch itself, a quarter; `/proc` for `getrusage` is 7%.

**A wrong guess:** we meant to answer inside the process, from a SIGSYS handler (2 µs). But a body is traced, so each SIGSYS would be a
ptrace stop. Nor can a filter let `read` through to a real descriptor for a while, since filters only ever get stricter.

**Hosts with several cores** were measured last, and `chatty` scored 0.50 on them where it has 0.96 on one-core nodes. `SYNC_WAKE_UP` wakes the
caller on the runner's core, so all callers end up there: three guests on a four-core host were on one core in each of 568 samples.
Now the flag is set only while one thread makes all the calls. Then the three were on 2.7 cores on average, once the machine had idle ones; while it
had none, as for those 568 samples, on 1.1. **That this cures the figure is not shown.** The one later run, of 80 processes on four such nodes of a busy
machine, scored 0.52 with only 59% of its CPU time away, and one on a quiet machine 0.685. So there is a second cause.

## Sleeps
A paced process sleeps between its calls, so its sleeps must stay on the host too. But then `ualarm(10000); usleep(50000)` depends
on a signal crossing the link in time, where natively one kernel orders the two. So only short sleeps stay, and only after eight in a
row that met no handler and no new timer. The runtime's timers count in milliseconds, so these have a `timerfd`.

## What went wrong, or nearly
- **Reading changes `stat`.** Under `relatime` the first read after a change sets the time of last access, and `utimensat` with only
  that time is reported as an *access*. So every access has the keeper compare the status, at most a thousand times a second, and a file is
  lent only once reading it leaves no mark.
- **A removed folder tells only its parent**, so `stat(".")` depends on the folder above.
- **Asking a file system what it is can hang the keeper**, if a FUSE daemon is one of its own stopped tracees. It goes by mount IDs instead.
- **Two tests could not fail.** We broke the code in six ways to see them go red. The write through a mapping was caught by the change of
  time, not by the look for writers, until the test waited between `mmap` and the store. And the descriptor sent over a socket was
  caught by the fork, until the socket was made after it.
- **Placement** saw a reader at home as bound to it, and would have seen one away as making no calls. A lent read now counts an eighth, in
  both places. At home that is a guess, which one stay away corrects.
- **Left open.** An answer that another process has just learnt can overtake a signal that is still in the keeper's hands, as a clock reading can.
