# A guest on the disk saw no lost child and ran no handler

## How it showed
A parent was on its host's disk when the host of its child died. It saw nothing until the owner's program had ended.

## Cause
A body stayed parked until all its memory was back, since `madvise` and `mremap` treat a mapping of a file differently from plain memory.

## Fix
For a lost child or a handler, such a body now runs from the disk for 3 s (`host/src/body/waking.rs`). A further filter shows the runner the calls that could tell the difference.
At the first that touches paged memory, and at a fork, the body is parked again before that call. It is also parked when what it writes takes its job 16 MB past its
limit, or 32 MB for a lost child, so the owner keeps his memory.

## Test
`tests/cases/parent-on-disk` and `handler-on-disk`. The tests of `placement::disk` now signal a guest that checks its memory while that is on the disk.
`tests/cases/fork-on-disk` showed a handler that stood still at a fork, which was [mended later](fork-on-disk.md).

On cgroup v2, in an emulated machine and with longer time limits, `parent-on-disk` and `handler-on-disk` passed in one run each.

## Cost
Once a body has run from the disk, it stops at each `brk`, `mprotect` and `madvise` for as long as it stays on that host.

## What is left
A handler that frees paged memory waits there. A guest does not wake while it is being written to the disk or moved, or if the disk has refused it.

## Attacks
A second reader went through every call that a body makes on its memory, and found no wrong answer. A program with two threads that count in paged memory then ran a handler on the disk, which grew the heap and
called `brk`, `mremap`, `mprotect` or `fork` on old memory. It came back from the disk after `brk` and `fork`, and was given room at home during the other two, one of them under `--recover`. Each ran once, and every byte was right.

By reading, a guest that looks at its own `/proc/self/maps` in those 3 s sees its paged memory as mappings of a file.

## Marked cases for what is left
`tests/cases/handler-stalls-on-disk` shows a handler that waits at its `madvise`.
