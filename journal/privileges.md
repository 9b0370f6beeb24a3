# The split of privileges

## The problem
The keeper was root, and checked by hand that it did nothing for a process that the user could not. [The first review](security.md) found six
holes of that kind and mended each where it was. An attack from outside then found three more:

| | what happened | the missing check |
|---|---|---|
| a stale PID | a user ended a deputy unseen, root's next process got its PID, and the guest was lent that process's open files | four uses of `/proc/PID` and `pidfd_open` did not ask whether the PID was still a tracee's |
| `/proc` read as root | a file mounted under the name `/proc/self/stat` showed root's addresses after a move, and a 600 MB `environ` was read whole | whose file it was, and how long |
| a squashed root | on NFS a program of mode 0700 never left home | none: root has too *few* rights there |

The same hole twice means that checks by hand do not work. Two more faults had the same root, that the keeper did its own file work
carelessly: a hung server stopped the whole job, and each job took two of root's 128 inotify instances.

## Whose credentials
| way | verdict |
|---|---|
| Become the user | He could stop or read his keeper, which has the node's key. Non-dumpable tracees would be closed to it. |
| A second process as the user, which passes descriptors back | He could stop that one too, and whatever he sent back would have to be checked by hand again. |
| Stay root, and send file work to threads with the user's IDs | The first plan. But the unsafe way stays the default: the next `fs::read` on the main thread is root's again. |
| Every thread has the user's file-system IDs, and keeps `CAP_SYS_PTRACE` | That capability is just what shows root's addresses in `stat`, and opens `/proc/PID/root` and `maps` of any process. |
| Every thread has the user's file-system IDs and no effective capability | Chosen. Code that forgets to think is refused by the kernel. |

The real, effective and saved uids stay root's, since those decide who may signal or trace the keeper and whose quota it uses. The exceptions
are an enum that is private to `os`, so the keeper's own crate cannot raise a capability at all.

**What made this affordable.** `process_vm_readv` checks the caller's *real* uid, so it would need the capability around every forwarded
call. `/proc/PID/mem` checks the file-system uid, once, at the open. It also closes a race that no check could: `process_vm_writev` takes a PID,
which can change hands between the check and the call, while the open file is tied to one address space. Its price is that it ignores
protections, so outside roam's own pages the keeper looks the mapping up first. At first it did so only for writes, and a `nanosleep` from a `PROT_NONE` page hung.
Now reads do too, and the few that need not have a name of their own, `peek`: instructions, and the timeout of every timed wait, for which a kernel before 6.11
would have to list all mappings. The search for such places found the opposite fault in the runner: `process_vm_readv` refuses a mapping that is only writable, which
a call can read, so a `write` from one failed with EFAULT.

In the lab, on a busy machine, as a user whose process is away (two runs each, before and after): a forwarded read of 64 bytes took 110 and 218 µs, then 108 and 113;
one of 1 MB 1.8 and 2.4 ms, then 1.7 and 1.9; a `posix_spawn` 19 and 35 ms, then 19 and 20. The noise is larger than any cost.

## Handles
A pidfd for each tracee, held for its life, would cost a descriptor a thread, and threads have none before Linux 6.9. Instead a handle is opened
first, and `waitid` is asked afterwards whether that number is a tracee's. If the handle was of an earlier owner of the number, that one is dead.
The check costs 0.46 µs. The keeper also asks it of each process once a second, so a body no longer outlives a deputy that has vanished.

## A server that hangs
The open, `stat`, `inotify_add_watch`, read and close of a mapped file were the plain cases. They run on at most 16 threads for each file system, and the type
of an open file lets it be used and dropped only there. A file of a local system that is known and unchanged needs no other thread. These were less plain:

- **Reading a tracee's memory is reading a file.** A constant timeout lies in the program's file, and so does the instruction at which it returns home.
- **So is writing it.** A private page of a file is read in before it is overwritten, on the thread that carries the pages of all the job's moves.
  `/proc/PID/mem` would wait with the lock on the process's mappings held, and a listing would queue behind it, so another thread
  has the page read in with `process_vm_readv`, which drops the lock.
- **`stat` of `/proc/PID/fd/N`** asks the server, unless it has `AT_STATX_DONT_SYNC`.
- **Pieces of files went to a host in one queue**, so one hung file held up every other.

With a FUSE daemon hung for over a minute at each of five such places, another process of the job went on making calls, was listed, and moved.
Before, it was not served at all in four of them, and could not move in the fifth.

## inotify
One instance a job instead of two would still stop at 128 jobs. One for the node, in the daemon, could not be read before each reply, and
that is what makes lending exact. The user's own allowance is not the keeper's to take. Linux counts an instance, and all its watches,
against the effective uid that made it, so the keeper makes it under a uid of its own, as a sandbox has one. If even that fails, nothing is lent,
and the status of each mapped file is compared before each reply. The same comparison saves the processes from all coming home when the queue overflows,
which is likelier now that one queue also has lending's events.

With 200 jobs of one user on one home, all 200 were away within 22 s, with 200 instances between them.

## The look for writers
The lease that [lending](file-cache.md) takes for some microseconds can fail another's non-blocking `open`. It is still there.

| way | verdict |
|---|---|
| Find writers without a lease | No call reports a file's count of writers. `exec` asks, but then fails writers with `ETXTBSY`. BPF could read it, given the kernel's layouts. |
| Notice stores instead: with no dirty page, the next one changes the file's times | No event tells of that, so every lent file would need a `stat` before each reply. It does not hold on tmpfs. |
| Hold other opens back while the lease is taken, by a fanotify permission mark | Exact, since the kernel counts a writer, then asks fanotify, and only then breaks leases. In a program of its own, with a look every 100 µs for 4 s, 15,521 of 3.4 million opens failed without the mark and none of 2.6 million with it. |

The mark was not taken up. While it is there *every* open of the file on the machine waits for the keeper, so one that is frozen or swapped out at that
instant holds up all who use, say, the C library. And if the keeper has no descriptor free for the event, the kernel refuses the open. Any
user's job could aim both at any file that he can read. It would need a small process of its own, and to leave the system's files alone.

## What went wrong
- **A process that makes itself non-dumpable while it is away has to come home**, and the kernel then refused the keeper its memory. It
  stayed away for ever. Filling a process may now use the privilege that emptying one may not.
