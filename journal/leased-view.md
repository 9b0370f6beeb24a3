# One leased view for a job

## The problem
A Python start with numpy and scipy made some 2,400 calls home when it ran on a host. A host's first made 1,500 more, and took 15 MB of small files from home.
Answers were remembered for each host, and only after it had missed them twice. A large job has about eight starts on each host, so it paid for most of them.
Each lease was granted on the tracing thread, for each host anew, and that was 22% of the thread's time.

The least that home must do is to look each of about 1,700 names up once, send their 23 MB once, and tell each host where to get them.

## The design
- **The keeper answers, on a thread of its own.** It follows the path with the process's credentials, leases each step, and then asks the kernel about the file that it has reached.
  If a link was followed, the kernel has to agree on the end, since it refuses some links.
- **Entries stay in the order in which they were first asked for.** That order predicts what the next start will ask, for any program.
- **A host counts the entries of others that it begins to use.** From four on it is following, and gets a piece: its entry and the next ones, named by their hash and relayed like a mapped file.
- **Pieces are cut only when a follower asks.** So a file that one process reads by itself is seldom sent to anybody else.
- **A follower waits for the leader**, 6 ms for each entry that it has used and 250 ms at most. Otherwise hosts that begin together would each miss every entry.
- **Revocation is as it was.** A piece's leases are given on the link, in order with their revocations. An entry that has become void by the time its piece arrives is left out.

## Designs that were weighed, and not built
| | why not |
|---|---|
| keep the deputy's real answers, as before | each miss would make the deputy catch up with its deferred calls. And hosts that begin together would all make the real call |
| send a tree of names, and let hosts resolve paths | it would serve `openat` from a descriptor too, but it writes the kernel's lookup a second time, permissions included |
| a view for each program, finished when its first start ends | nothing tells when a start has ended, and one interpreter has many kinds of start |
| push every entry to every host | each process's own input would go to all hosts |
| have followers wait whenever the view is growing | a job whose processes open files of their own keeps it growing for ever |

## Figures
`roam-bench starts` on 32 cores: home has 8, and 24 hosts one each; links of 1 Gbit/s with 1 ms added. Each figure is for one start, with the range of three alternating runs.
The first three rows are the imports alone, on 12 hosts at one moment. The last two include the shell's fork, the exec and the move.

| | trips: 6ea925e | now | ms of home: 6ea925e | now | MB from home: 6ea925e | now |
|---|---|---|---|---|---|---|
| the job's first 12 | 3,558 | 224 | 993 to 1,146 | 214 to 232 | 36 | 12 |
| a later host's first | 3,558 | 39 | 981 to 1,147 | 76 to 84 | 29 | 0.07 |
| later ones | 2,407 | 27 | 632 to 717 | 30 to 36 | 0.63 | 0.02 |
| the job's first, alone | 3,838 | 2,072 | 1,126 to 1,428 | 1,075 to 1,174 | 20 | 25 |
| later ones, whole | 2,374 | 98 | 686 to 850 | 58 to 70 | 0.67 | 0.05 |

Trips are calls home and questions to the view. They leave out a host's 76 or so questions of where to get a piece or a library.
Home's time is all that its cgroup used meanwhile, the daemon and idle links included. **The aim of 25 ms is missed.** The last row would allow 115 to 138 starts a second on eight cores; that rate was not run.

These gains are those of the view, of deferred calls and of relayed input together. The view was not measured without the other two.
Two steps were counted alone, in a lab of 6 to 8 hosts at a time. Pieces took a later host from some 1,650 entries to 38 questions, and giving several at once took it to 12.
The job's very first start gets 5 MB more, probably because files of up to 256 KB now come whole, even if the host has them for mapping.

## What went wrong
- **A bad pointer became a path.** When one buffer of a call is bad, its packet carries the old bytes of the output buffer. The view took those for the path, and said `ENOENT` where Linux says `EFAULT`. The random programs found it.
- **A stalled `mmap` was sent twice.** Only reads left the stalled state when they were looked at again. It showed when eight hosts began together, and not with one.
- **Fetching up to 16 pieces side by side** made relays time out after 3 s, in a lab of 17 nodes on 5 cores. The cause was not found. They are fetched in turn.
- **A folder's change of status revoked all its names.** Listing a home folder would have voided an installation below it. Now it revokes only the status and the listing.
- **Landlock cannot be seen from outside.** The keeper would have opened what the process may not. It sees a job put rules on, and `roam run` finds inherited ones by counting how many of the 16 layers a spare thread can still add.

## What is left
- A host tells home twice of each piece and each large library: that it wants it, and that it has it. That is some 150 messages for its first start, handled on the first tracing thread. One for each run of pieces, with the libraries that they name, would do.
- Paths on NFS, FUSE and overlays are not leased, and a confined job's opens go home.
- The rule for followers has been tried with a dozen hosts at most, not with 250.

## An answer overtook a store
`still-stored-from-outside` failed once. A guest polled for a name with `access`, and then read its private mapping of a file that had just been stored to. The view had answered, and only a deputy's reply looked at mapped files first.
An entry is now given only if the asker's task has acted on every write so far. Otherwise the call goes home. That left entries which a neighbour had fetched, so [all of a host's guests count now](cause-opens-seen-from-outside.md#the-neighbour).
