# Guests were not put on the disk of a host with other settings

## How it showed
On a host with a lower `max_map_count` than its home, a guest that had nowhere to go was killed when the owner's memory grew.

## Cause
Paging was refused wherever the host might refuse any allocation, for fear that the memory could not be mapped again.

## Fix
Coming back from the disk adds no mapping and no size, so neither `max_map_count` nor a limit on the address space can refuse it. A limit that was lowered meanwhile is lifted for each step.
Under strict overcommit, a step is made only while 256 MB are left to commit, and is otherwise tried again later.

## Test
`tests/cases/no-disk-kills`, which has passed five times in five. The rule for strict overcommit has since been [replaced](strict-overcommit.md).

On cgroup v2, in an emulated machine and with longer time limits, it passed its one run.

## Cost
Two files of `/proc/sys` are read for each step of 16 MB.

## What is left
A cache on tmpfs is no disk. That was mended later: see [cache-in-memory](cache-in-memory.md).

## Attacks
A second reader only read this fix, and found nothing. Another checked the case's margin: it takes 47 to 50 s of the 105 s that it has, also in a run of all tests. It needs a disk that takes some 40 MB/s.
