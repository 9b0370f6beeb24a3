# Software on servers and overlays starts on hosts

## The problem
Institutes install their software on NFS and CVMFS. The leased view rests on inotify, which knows nothing of a server's other clients or of an overlay's layers. So Python with scipy took 7,400 trips to start from there, and 70 from a disk.

## What was weighed
Only the last was built.

| way | why not, or why |
|---|---|
| lease names for as long as the mount's timeouts say | any process at home can refresh the kernel's cache sooner, and tell the guest. And NFS promises that each `open` asks the server, for which no timeout gives room |
| look at home's cached names before each batch, as for [loans](loans.md) | 1,600 looks a batch, and it leaves `open` wrong |
| BPF programs where the kernel learns of a change | FUSE has no such tracepoints in Linux 6.1, and `open` stays wrong |
| **make each process's calls for real, but early and in bulk** | it asks nothing of the file system. A call that is made early cannot be told from one that is made in time, until the process hears of something that happened in between |

So a *leg* of answers is given up at any order from home, and at any answer under a cache lease that is younger than the leg. Leases are numbered, so that is one comparison.
Three more rules came from asking what a leg's own answers can tell:
- Steps are taken only forwards. The first draft reused any `stat` of the leg, and an earlier one is older than what the process knows.
- A new leg ends the last.
- So does a further step while a rehearsed file is open.

The clock is the one source that does not end a leg, since Python reads it in each import. A leg is made in 50 ms and used for 100 ms, so two processes that compare clocks can find an answer that old.
The leased view's gap is only a trip.

**So rehearsals are off by default**, and `--look-ahead` turns them on. They were the default at first, but a second reading pointed out that this breaks NFS's close-to-open rule. To be exact, a leg would have to end at each
reading of a clock and each sleep. The stub can be made to trap those (`CLOCKS_CLOSED`). By estimate that leaves about 1,000 trips a start. It was not built.

**The deputy gets the keeper's very opening.** By name, a server could refuse it or give another file, and catching up must not fail. So the keeper holds each rehearsed file for up to a second, even one that the process never opens.
NFS and libfuse keep a deleted file that is open under a hidden name, and `rm -r` then fails. That is why only files are opened that the user cannot delete.
And the keeper closes its descriptor before the deputy goes on, since it would keep a `flock` alive.

The view's order cannot serve as the forecast. It has each query once, and Python asks for a package's folder before each import. So *routes* have the repeats, and a process that strays is found again by its next rare query.

## Results
`import numpy, scipy.stats` from a read-only bindfs with CVMFS's settings (`kernel_cache`, timeouts of 60 s), under `--on`, in a lab with 1 Gbit/s and 1 ms. The machine was busy, so only the counts are firm.

| one start | trips | seconds | keeper, ms | MB from home |
|---|---|---|---|---|
| `6ea925e`: the job's first | 7,615 | 19.4 | 3,260 | 123 |
| its second | 7,366 | 16.3 | 2,890 | 13.8 |
| rehearsed: the job's first | 3,708 | 12.3 | 3,120 | 131 |
| the next three | 225 to 228 | 1.9 | 340 to 410 | 2.1 |
| the same three from a disk | 71 to 73 | 1.2 to 1.3 | 100 to 110 | 0.1 |

**The aim of 100 trips and 25 ms is missed, and this design cannot reach it.** Home makes each of a start's path calls and reads each small file, as it natively would. That is the price of NFS's promise.
Longer legs would save trips, but waste more whenever one is given up. That was not tuned.

On Linux's own NFS server, in an emulated machine, four starts of 2,000 calls each sent 2,607 home in all (`tests/cases/slow/on-nfs`). CVMFS itself was not tried, nor PyROOT, R or numba.

## What is left
- A job's first process asks twice for each path: the view, which says that it is not watched, and then for a leg of one step. The scouts' trail could lay the route instead.
- A user's own environment on NFS has only its `stat` calls rehearsed, and each `open` ends a leg, so it gains little.
- Listings, and the bytes of a leg of one step, come from home for each process.
