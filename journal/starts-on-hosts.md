# A program's start is made on its host

Since then: [what could be seen from outside the job](cause-opens-seen-from-outside.md) has changed how numbers are learnt and how the deputy catches up, and [the trail](trail.md) fills the view.

## The problem
A shell loop of Python scripts did not scale. A start with numpy and scipy cost home 780 ms and 21 MB if it was [made there](heavy-starts.md) and then moved, and 800 ms and 2,416 trips if it was made away.
A trace showed that only 42 of its 8,918 calls need home. Of its 756 opens, all but those of 130 mapped files leave nothing behind.

Sending differences between started heaps needs ASLR off, and a shared zygote would give its copies the same random numbers. So the runner answers the calls from the leased view, and the deputy makes their net effect later.

## The choices
### Which number does an open get?
| way | verdict |
|---|---|
| Home sends the table, and the runner follows every call that changes it | Not built. Some forty calls make descriptors, and so do unknown `ioctl`s. One that is missed is a wrong answer. |
| Learn from real calls: an `open` that gives n shows that all lower numbers are taken, and its `close` frees n | **Chosen.** A number that has been given is within the limit too. Any call that is not on a short list of harmless ones makes the runner forget, which costs one real `open` and `close`. |

### How can catching up never fail?
| danger | answer |
|---|---|
| The name leads elsewhere by now | The keeper holds the file, opens it anew, and passes it through a pair of sockets. |
| Its mode is 0 by now | That reopening is then made with `CAP_DAC_READ_SEARCH`, and only of a file that the keeper has open for reading. |
| The table has no room for the sockets | The first plan was to lift the limit. But root lacks `CAP_SYS_RESOURCE` in many containers, the test machine among them. So home says with each real `open` whether 114 descriptors are free, and only then does the runner learn from it. |
| Another process lowers the limit meanwhile | If it is of the job, the guest comes home first. Otherwise the soft limit is lifted for a moment. A hard limit that leaves no room still loses the process. |
| A security module, or strict accounting of memory, refuses | No open is deferred there. |

### What could a program notice?
- **Any `close` of a file gives up the process's record locks on it**, so an open and a close do not always cancel out. Home looks for such locks at a body's first `open`, and the runner sees later ones taken.
- **Home stops a body whose mapped file changes, but it does not know of a deferred mapping.** A signal could bring word of the change before the queue has arrived. So a body whose lease on such a file is revoked parks itself until home has confirmed the queue.
- **A `flock` lasts as long as a mapping made from its descriptor.** So each open gets a description of its own, even if it is only mapped.
- **`O_NOFOLLOW` shows in `F_GETFL`**, and the keeper cannot reopen a file with it. Those opens go home.

### When does the deputy catch up?
It could wait until a move or a look at `/proc`, which would save most of the mappings altogether. But then every use of the deputy would have to know what is owed.
The rule that was chosen is one line: no call is served while anything is owed. A queue also leaves after 100 ms, for those who look without being told to.

### Where does a start go by default?
The plan was to delete the guesses about heavy starts. They stay as the fallback, since three kinds of start would lose much: Open MPI's, which reads hundreds of files under `/sys`, those from file systems without leases, and those under `--recover`.
The first processes of a program start at home as before. If they show neither the first nor the last of those, newborns then leave unstarted. If one of them takes 750 trips, later ones start at home again.

## Results
`roam-bench starts`, on a quiet machine of 32 cores. The first three rows are the imports alone, on 12 hosts at once. The last two include the fork, the exec and the move.
The gains are those of deferred calls, the view and relayed input together.

| each start | trips: 6ea925e | now | ms of home: 6ea925e | now | MB: 6ea925e | now |
|---|---|---|---|---|---|---|
| the job's first 12 | 3,558 | 224 | 993 to 1,146 | 214 to 232 | 36 | 12 |
| a later host's first | 3,558 | 39 | 981 to 1,147 | 76 to 84 | 29 | 0.07 |
| later ones | 2,407 | 27 | 632 to 717 | 30 to 36 | 0.63 | 0.02 |
| the job's first, alone | 3,838 | 2,072 | 1,126 to 1,428 | 1,075 to 1,174 | 20 | 25 |
| later ones, whole | 2,374 | 98 | 686 to 850 | 58 to 70 | 0.67 | 0.05 |

**The aim of 25 ms is missed**, and the rest has not been profiled. The deputy still makes some 590 mappings, in a dozen or more steps, since a queue leaves every 100 ms.
One traced start made 74 calls at home: 8 of the shell's with the exec, 18 on standard streams, 7 about signals, 9 under `/sys`, 19 for opens that were not deferred, chiefly to learn a number, and 13 others.

Fourteen siblings on one host at first took 190 trips each, since they ran in step and each mapped every library at home. One of them now does that while the others wait, and each takes 101 (one run each, on a busy machine).

**Whole jobs have not been timed with the new placement.** A start on a host takes more CPU time there than a native one, and the job's first takes seconds. So a small job may well be slower than with starts at home.
`roam-bench imports` and `mpi` are the ones to run.

## What went wrong
- **Later starts took some 175 trips at first.** Over a hundred were for `/etc/ld.so.cache`, which the loader opens and maps anew for each `dlopen` that needs it, and for libraries behind `/etc/alternatives`. A lab's `/etc` was an overlay, on which no path is leased.
  It is now a plain folder, as on a desktop. That gain is the lab's and not roam's: a home whose root is an overlay still pays.
- **A mapping that had waited for the view, and then went home, was sent again and again**, and its process was lost. The thread still counted as stalled. 181 tests passed with that fault; `python-starts` found it.
- **The new placement was taken out for a minute**, because `joblib-exit-hangs` failed with it. That case is marked, and fails one run in three anyway. Whether it now fails more often is not known: unplaced workers begin their starts 2 s later.

## Not done
- Nothing is deferred under `--recover`, since the log has no entries for these calls.
- A job's first start away fills the view with a trip for each name. Filling it from the opens that the keeper sees at home would spare that.
- Opens relative to a folder's descriptor go home.
- The random programs do not draw these calls beside renames and rewrites. `tests/programs/files/deferred_calls.c` has each such meeting once.
