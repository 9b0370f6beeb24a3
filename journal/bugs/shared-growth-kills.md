# Workers that filled their home with shared memory were killed

## How it showed
Of three workers that each read 500 MB into shared anonymous memory on a home of 1 GB, the kernel killed one.

## Cause
There were three.
- Only reads into private memory were [granted beforehand](late-sampled-growth.md).
- A worker that was held went to a host. But shared memory stays at home, so its read was forwarded like any small call, and filled home all the same.
- A worker that left was no longer counted at home. Its shared memory then looked like another program's, for which nobody waits.

## Fix
A read of 16 MB or more also counts what it would add to shared memory: anonymous, System V, a memfd or a file in `/dev/shm`. That is never more than the object's holes,
since another process may have filled it (`home/src/process/stops/allocations.rs`). A body that makes such a read comes home for it, and so waits for room.
What a process leaves behind in shared memory is counted as its job's (`Scheduler::leaves_at_home`).

## Test
`tests/cases/shared-growth-kills`.

## Cost
A move home for a guest that reads 16 MB or more into fresh shared memory. One more file under `/proc` is read after each move to a host.

## What is left
Stores into shared memory, and reads of under 16 MB, are seen only by samples, and not at all while the process is away. A file on another tmpfs is taken to have a disk.

## On cgroup v2
In an emulated machine, the case passed its one run, with two nodes, half the sizes and a longer limit.
