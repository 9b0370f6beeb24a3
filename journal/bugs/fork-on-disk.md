# A guest on the disk stood still at a fork

## How it showed
A guest was on its host's disk, and had nowhere to go. Its handler [began in time](parent-on-disk.md), but got no further than its first `fork` until the owner's program had ended. A shell's trap forks for each command.

## Cause
The child would inherit mappings of its parent's page file. The parent writes to that file and shortens it as its memory comes back, so the fork was put off.

## Fix
At a fork both let go of the file, which then never changes, and lasts for as long as either maps it (`PageFile::fork` in `host/src/body/paging.rs`). The child is a guest on the disk like its parent, and runs for 3 s.
When either gets its memory back, it writes each step to a new file of its own, and goes on from there as before. New threads and `vfork` no longer wait either.

## Test
`tests/cases/fork-on-disk`. It now also has a child that outlives the stay on the disk, and both check every word of their memory. It passed 10 times in 10.
On cgroup v2, in an emulated machine and with longer time limits, it passed its one run.

By hand, a guest on the disk ran `system`, made a thread, and had a child and a grandchild. All three then moved from the disk to another host, and every word was right.

## Cost
After such a fork, memory that comes back is read twice and written once more. Parent and child then share none of it, so each needs room for all of it before it can go on. Each also counts in full against their user's share of the disk.

## What is left
The fork still waits under `--recover`, where it has to be made at home, and if some of the memory on the disk is marked `MADV_DONTFORK`. A command that takes longer than 3 s outlasts its parent's waking, unless that handles `SIGCHLD`.

## Attacks
A Python guest of 200 MB on the disk ran a handler with `os.system`, `subprocess.run`, a thread, a child and a grandchild. All got through. When home had room again, all three moved there from the disk and found their memory right.
With room for only one of them in the whole cluster, the parent came back and waited for its child for good. Before the fix the fork would have waited, and they would then have shared their memory.
[Any family that goes to the disk has that fault](family-on-disk.md), and now takes turns there.

## Second reading
The changed case is stricter: it has the same set-up and the same 10 s for the fork, and now also checks the memory of parent and children.
Another reader agrees.
