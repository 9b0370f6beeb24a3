# Input that is read crosses home's link once

## The problem
Mapped files were relayed among hosts, but a file that was read came from home for each host. A read of more than 64 MB came for each process, and its bytes then counted as a reason to
send that process home. Twelve processes that read a table of 210 MB put 4 GB on home's link. The floor is one copy: 9 s for 1 GB at 1 Gbit/s, and 2 ms more for each host in the chain.

## What was weighed
Only the last was built.

| way | why not, or why |
|---|---|
| send the whole file as a mapped one goes | nobody gets a byte until home has hashed all, a host must have room for all, and one that reads a hundredth pays for all |
| chunks through the existing relay, each with a chain of its own | a TLS handshake for each chunk. And the chains know nothing of each other, so a host that feeds one chunk looks free for the last |
| a fixed feeder for each file, which fetches on behalf of those behind it | hosts that read different parts would carry each other's |
| **chunks of 4 MB, with one list of holders and one count of load for the job** | hosts in step fall into one lasting chain, and others owe each other nothing |

A chunk has two names: its place under a cache lease, and its hash. Only the first can go stale, so a revocation drops nothing, and a changed file costs only its changed chunks.
Chunks are never shared between jobs, even those of a public file. That costs a copy for each job, and leaves no question about users.

**A long read is copied only when all its chunks are there.** Copying as they come would overlap with the transfer, but a signal's handler could then see a buffer that no native read leaves.

**A liar poisons the chain behind it**, since bytes are passed on before they can be checked. So an honest feeder withholds the last piece of a wrong chunk. Only the liar's own neighbour
gets a whole wrong copy from one source, and only that counts as an accusation.

Bytes count against a process in placement only if no other host reads the file, and not for a read that is longer than all its earlier ones together.

## Results
`roam-bench input` and `table`, in a lab on a quiet machine of 32 cores with 1 Gbit/s links, three runs each. For `input` the hosts' caches are in memory.

| | `6ea925e` | with chunks |
|---|---|---|
| 128 MB to 16 hosts, in bare copies | 16.08, 16.06, 16.07 | 1.19, 1.25, 1.20 |
| copies that home sent | 16.06 | 1.01 |
| 1 GB to 100 hosts, in bare copies | not run | **3.16, 3.17, 3.00** |
| copies that home sent | | 1.02 |
| `table`, 96 readers of 200 MB on 24 cores: efficiency | not run; it had never ended | 0.84, 0.80, 0.84 |
| MB that home sent | | 206, 206, 407 |

**The target of two bare copies for 100 hosts is missed.** One host in the middle used 8.7 to 10.4 s of CPU time, so a hundred need some 30 s of the 32 cores that they share. Separate machines would not share them,
but that was not tried, and each would need about a core to keep up with its link.

One run each, in a lab of four one-core nodes at 1 Gbit/s, on a busy machine.

| twelve processes read 210 MB, and compute | on home's link | work away |
|---|---|---|
| `6ea925e` | 4 GB | |
| with chunks | 214 MB | 72% |
| two earlier runs, on an overloaded machine | 635 and 1,057 MB | 64 and 78% |

In the worst run, placement moved three processes away from home after they had read the table there. Each took its 200 MB along, and no chunk helps with that.

## What bounds a hundred hosts
`perf` on a chain of twelve, in CPU seconds for each GB and host. The guess was encryption and hashing, and those are 0.5 of 6.7.

| | before | on one thread |
|---|---|---|
| in the runner: TLS and its copies, the hash, waking threads | 2.5 | 1.9 |
| storing, with fresh memory (which varies much in a virtual machine) | 1.7 | 0.8 |
| TCP and the lab's shaping | 1.3 | 1.4 |
| reading back, for the next host and for the guest; the guest itself | 0.9 | 1.0 |

Each piece of 256 KB went to other threads to be stored and to be read back, and left in three writes. Now one thread receives, stores and passes on, and may wait for the disk.
`roam-bench input` also times a *chain of bare copies* through the same hosts, which store the bytes but have no TLS, hash or reader. On a quiet machine of 32 cores, in turn:

| 1 GB to 100 hosts at 1 Gbit/s | before | on one thread |
|---|---|---|
| in bare copies | 6.10, 3.21, 3.57 | **2.73, 2.71, 2.51** |
| a host's CPU seconds | 9.6, 7.8, 9.9 | 6.3, 6.3, 5.9 |
| the bare chain, in bare copies | 1.40, 1.27, 1.28 | 1.22, 1.28, 1.26 |

**The target of two is still missed.** A hundred times 6 s is 20 s of the 30 cores that the hosts share, and the runs took 22.5 to 24.5 s. To fit, a host would have to do with under 5 s.
What could still go is one reading back, about 0.25 s, and the copies inside the TLS library.

## A wrong guess: `cached-input-kills`
In that case 24 jobs read 128 MB each on one core, and no longer finished in 60 s. The guess was TLS and copying. `perf` showed the runners opening and reading cgroup files instead: with little room, each looked at
its guests' memory every 2 ms. The guests, at idle priority, got 2% of the core, and so never reached a call in which they would count as dormant.

Guests that have not grown for a second are now left to the [brake](cause-unbraked-growth.md), with a quarter of their room and a look every 100 ms. Calls that fill memory without faults end that. A thread whose call waits for a paced runner counts as dormant.

| | MB in the first 12 s or so | all 24 done |
|---|---|---|
| before chunks | 476 | not in 60 s |
| chunks alone | 586 | not in 60 s |
| and fewer looks | 1,768 | 24 s |

The machine was less busy in the last run, so part of that gain may be its. A third of what is left is the threads that store chunks, which a lone reader of one pass has no use for.

That case once lost all 24 readers, on a busy machine, and left no output. It then passed 5 of 5, and later 12 of 12 with three labs on five cores, in 22 to 66 s. The cause is not known.

## The table that seemed to cross twice
On a later day, the twelve processes above put 425 to 846 MB on home's link in 15 runs of 15. In the one that was followed by its bytes, the table crossed once, in 2 s.
The rest was a move of a worker that had read it at home, and the move took as long as such a worker lives. In nearly all the others too, the events show moves of running workers. So the cause is in placement.

## Long reads under `--recover`
On separate machines, `table` with 200 MB took 230 s under `--recover` and with owners, and 51 to 85 s without either. Some 50 guests slept, and about one in 4 s got on. By reading, the cause is in `await_chunks`:
a logged read is answered from the blocks in the runner's memory, so one that is too long for those goes home, once for each process. The cure would be to log a digest of the chunks as they are copied,
and to let a replay read from chunks too. That is not built.

## Cost
A host writes what is read to its disk, and home and host each hash it. The three `big-reads` cases would have stopped testing home's budget, so their table now has a writer.
