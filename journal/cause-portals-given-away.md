# A process left while another had its memory open

## The problem
Once [an idle ring or `/proc/self/mem` no longer pinned](pins-for-use.md), a process could leave after giving that descriptor to another. The other then read and wrote the deputy's memory.
The keeper counted forks, and searched the descendants that `/proc` lists. That missed an orphan that had exec'd, and a descriptor in a message. At 6ea925e such a process had stayed for as long as it kept its own descriptor.

## Orphans
Each descendant is now an *heir*, through forks and execs and whoever its parent becomes, and a process with a portal stays while it has one (`home/src/trace/portals.rs`).
A new program stops being an heir if it has kept no portal. That is looked at only if the old one is known to have had one, so Julia may leave beside its children, and other execs cost nothing more.

## Messages
| option | verdict |
|---|---|
| search every process of the machine at a departure | misses a descriptor that is still in the socket |
| stay if the process has ever had a Unix socket | no stop is needed, but `getpwuid` makes one |
| add a filter when the portal is opened | a job that has not spread shows no opens |
| **stop each `sendmsg` and `sendmmsg` at home** | chosen. The process whose memory is sent stays until its exec, whoever sends it and whether or not it keeps its own descriptor |

A deputy's calls are not stopped. A guest that has its own memory or an ancestor's open comes home to send.

## Cost
A `sendmsg` and a `recv` of one byte, from Python at home, took 39 to 50 µs, against 2.8 to 3.1 at 6ea925e (three runs of 10,000 each, on a busy machine). A process with threads stopped for the blocking kind already.
Six Julias still have 54% of their CPU time away, and one has 62% when shuffled.

## What is left
A process can open its memory, fork, and close its own descriptor, all unseen. A probe then lost the child's write, at 6ea925e too. So a process that has heirs now has its 16 nearest descendants searched as it leaves, and 64 descriptors of each.
**That still misses an orphan, or a holder beyond those limits.** Listing each newborn's descriptors would be exact. It was not built, since a pool's workers have two for each elder sibling.

## Tests
Two in `tests/suite/portals.rs`, which fail without this.
