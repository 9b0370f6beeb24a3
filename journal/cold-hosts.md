# What guests wait for on cold hosts

## The problem
On [63 separate machines](five-hundred-cores.md), a shell loop of Python with scipy took 40 s to put 90% of the cores to work, and some 60 guests still slept after 50 s. Home was not the limit.

## What the machines' samples show
Each machine had noted, twice a second, where its CPU time went. Nothing was logged about fetches, so the causes below are inferred from that.

| seconds | what hosts did |
|---|---|
| 3 to 9 | Their tunnels carried the view and the libraries: 110 MB in some 140 files, by the lab's count. |
| 9 to 13.5 | Half of them began to compute. The others had almost no traffic, and then all began within one sample. That fits one large library in a chain behind a slow host. |
| the next 5 | The runner's one thread, at 0.7 to 0.8 of a core, answered 8 to 12 starts side by side. |
| until the end | A dozen hosts never got going. |

**The late sleepers were on machines that did not get their CPU time.** What the samples could not account for, most likely time stolen by the hypervisor, foretells when a host was 85% busy:

| cores unaccounted for, of 8 | hosts | busy after, s |
|---|---|---|
| under 0.3 | 36 | 13 to 25 |
| 0.3 to 1.4 | 17 | 20 to 59 |
| 1.9 to 3.3 | 9 | 38 to never |

A start is 8,500 calls, each of which wakes the runner and then the guest. The worst hosts' runners got 0.3 of a core. Since their guests slept, the four worst were given 20 to 32 of them, and sound ones 12 or 13.

## What was tried
In the lab each host runs one guest, and all import at one moment. Links carry 200 Mbit/s with 8 ms, so that the cores are less of a limit. One run each, on a busy machine. The times are the median host's.

| | all files fetched by 24 equal hosts, s | imports done on 18 hosts, of which two have 70 Mbit/s, s |
|---|---|---|
| the link alone | 4.4 | |
| before: a chain for each file, and each piece's libraries one after another | 8.3 | 18.6 |
| libraries in the order of need, three at a time, from the feeder that is least busy with other files | 6.5 | not run |
| **and a host whose feeder is still waiting changes to one that has all** | 7.4 | 13.9 |
| trees of two in place of chains, without such changes | 10.4 | 16.4 |
| trees, with them | 8.7 | 13.3 |
| the same, with six files at a time; with two | | 21.5; 15.6 |

**Trees were a wrong guess.** They take 7 hops for 64 hosts, and with a slow host they were no worse. But a host that feeds two halves the rate of all behind it, and among equal hosts that cost more.
More fetches at once delay the file that is needed first. Those runs asked for a better feeder every 300 ms. Since that seemed to cost equal hosts a second, it is now 500 ms.

## On a quiet machine
40 hosts on 32 cores, 400 Mbit/s and 3 ms, old and new in turn. The median host's imports, in seconds:

| | before | after |
|---|---|---|
| equal hosts | 12.6, 11.4, 11.6 | 11.5, 10.9, 10.9 |
| four of them at 80 Mbit/s | 12.8, 12.0, 11.7 | 12.9, 12.1, 12.0 |

**That is 6% with equal hosts, and nothing with slow ones.** So the gain of a quarter above did not come again. A host that is five times slower than its feeder already steps out of the chain, and one that is under three times slower does not, which may be why.
In one of the six new runs home sent 479 MB, where all others took 256 to 283; the cause was not looked for.
A host uses 2 s of CPU time, and with 20 hosts on ten cores a gigabit was no faster than 400 Mbit/s. So the lab cannot say what separate machines will gain.

## What is left
- A start costs the runner's thread 280 ms, or 32 µs a call. A quarter of that is in seccomp's hand-over, a sixth in `ptrace` and waits for 590 mappings, and a tenth in copies to and from the guest.
  Eight starts thus take a host over 2 s whatever its cores. Only answers inside the process, or more threads, would change that.
- Each file still takes a question to home and a new connection, and is passed on in pieces of 256 KB.
