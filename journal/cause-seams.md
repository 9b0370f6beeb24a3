# Seams between mappings, and an `mremap` that failed

## The problem
`mremap` takes one mapping of the kernel's. Programs rely on neighbours being joined into one, and a move kept them apart in two ways:

- A mapping that is made during a round of pre-copy does not join its guarded neighbour. Once it has pages, it never will.
- The destination builds the two sides of a hole separately. Linux never joins mappings that got their pages apart, even when the hole is filled.
  This needs no pre-copy, and the hole can be filled long after the move.

The call then failed with `EFAULT` (`tests/cases/joined-in-precopy`), in 6ea925e too.

## Options
| option | verdict |
|---|---|
| keep only one stretch of joinable neighbours from earlier rounds (2c1f33b5) | left 0 or 1 of 25 split. It sends pages again, and cures neither a call during a round nor a hole that is filled later |
| carve all mappings out of one at the destination | not built: it changes every move, needs more address space and commit for a moment, and leaves the source's seams |
| close a seam when an `mremap` is about to meet it | chosen: it copies only for a call that would fail |

All threads are parked. Each 2 MB above the seam is moved aside, the mapping below grows over its place, and its pages and guard regions are copied back. If the
kernel refuses, the piece is moved back and the call is made as it is.

**Wrong at first:** one step spanned several mappings, which the kernel will not move together while one is guarded. `tests/cases/joined-after-move` found that.

## Cost
A runner saw every `mremap` already, and now looks up one more mapping. At home, only calls of 2 MB or more used to stop. A process that has once been captured for a
move, and its descendants, now stop at each `mremap`. A small one then takes 23 to 25 µs instead of 2 to 3 (two runs each, busy machine).

## What is left
- **The opposite error is open.** Neighbours that natively stay apart are joined by a move, or by this, and an `mremap` of both then works where natively it fails. Whether two mappings could
  be joined depends on the kernel's `anon_vma`, which no interface shows while they do not touch. Those that already touch and are apart do show, as two lines of `maps`,
  so an image could carry that seam. It is not rebuilt, and this cure would have to tell it from the seams of moves.
- The call still fails if a thread at home cannot be stopped, if the process's limits leave no room for one step, or if the caller's own `rseq` area lies above the seam.
