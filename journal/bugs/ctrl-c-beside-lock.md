# A Ctrl-C can be overtaken by a store, in a process that uses named semaphores

What follows is the earlier state: see [cause-delayed-interrupts](../cause-delayed-interrupts.md).

**Open.** It is what the fix of [ctrl-c-behind-store](ctrl-c-behind-store.md#what-is-left) has left, and that file has the details.

## How it shows
Such a process is away, and reads from shared memory what was stored after its SIGINT had been sent.

## Cause
Its SIGINT is delayed across every access to shared memory, since it may hold a lock then.

## Why it is not mended
Delaying it only across accesses to the semaphores was tried. Python then [died with its lock](ctrl-c-under-lock.md) in nine runs of ten, so that was undone.

## Test
`tests/cases/ctrl-c-beside-lock`, which is expected to fail.
