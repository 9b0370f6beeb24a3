# Threads stood still while another slept in a mapping call

## How it showed
Beside a file server, a threaded process at home hung for ever if one thread's `madvise` waited for another to read a userfaultfd. A thread that waited for a hung server in `mmap` with `MAP_POPULATE` froze the others at their next stop.

## Cause
The keeper [put off every stop](hung-server-job.md) of a process while one of its threads slept in any mapping call. But in these two waits the kernel has given up the lock on the mappings.

## Fix
They are told apart by `wchan`, and no longer count (`may_hold_mappings` in `home/src/trace/servers.rs`).

## Test
`tests/cases/waiting-mapper`.

## Cost
A thread that waits for a hung server to take written pages in an `mmap` over a shared mapping of them is missed, and can stall its job as before.
