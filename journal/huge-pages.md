# What a child costs its home

## The problem
Farm with an 800 MB table ran at 0.40. The table crossed the link once, as planned, so we had expected the start to be the loss. The
events said otherwise: the parent forked four children a second, and hosts stood idle between children. On 24 cores home has 115 ms for each.

A small program timed each step on 800 MB (CPU time, on a busy machine, the middle of six):

| step | 4 kB pages | 2 MB pages |
|---|---|---|
| `fork` | 38 ms | 1.2 ms |
| reading `smaps` | 30 ms | 3.5 ms |
| finding the pages that exist | 31 ms | 0.1 ms |
| reading the child's frames and the snapshot's | 49 ms | 4.4 ms |
| giving the memory back | 39 ms | 0.8 ms |
| **for each child** | **187 ms** | **10 ms** |

All of it is walking page tables. It is worse on the real night: one keeper thread would need five minutes for a job of 2,000.

## The options
| option | verdict |
|---|---|
| fewer passes | would still leave 126 ms, and the fork is the program's own |
| remember the snapshot's frame numbers | wrong: the kernel moves pages, and a freed frame can turn up in a child at the same address |
| ask for huge pages for all that a job maps | not built: a sparse table would grow 500 times |
| collapse the parent before its first fork | not built: `system("date")` from a large Perl or R would pay a second for each GB |
| collapse the parent at its second child that has not exec'd | chosen |

`MADV_COLLAPSE` changes no flag and no byte, and it is applied only where all 512 pages exist. It took 1.1 to 3.2 s for 800 MB on a
busy virtual machine, so it is cut off after 4 s. Templates on hosts are made of huge pages as well, ahead of the bytes that fill them.

With 2,000 children the farm then scored 1.030, 1.025 and 0.996, and kept the cores 93% busy, where it had kept them 37% busy with 500.

## What went wrong
The first two children keep the small pages, so their frames match nobody's. We assumed that they would stay at home, being on trial. But
they became surplus while the parent was being collapsed, left first, and gave the snapshot their frames. The first run took 27 s to start.

Pages in other frames are now compared by their bytes, if a sample says that it will pay. When a younger child turns out equal, the snapshot
moves into a fork of that child under the same name, so the comparison is made once and the old pages are freed. This also covers frames that
the kernel has changed by itself.

That was not enough. A child that has run has rewritten its fifth of the table, so its snapshot lacked what the others had, and home sent
2.1 GB. The two now stay until a younger sibling has had time to leave.

Two more things showed in those runs. A reservation ran out while its guest waited for the table, so every host took two children. And on a fresh
virtual machine, 23 nodes that touch 800 MB each for the first time took 11 s longer than in the next run; the benchmark now warms the memory first.
