# A set-uid program got the registers of the thread that it replaced

## How it showed
In a job of root's under `--cpus`, a user's first thread asked for its affinity into a page of a slow FUSE file, while a second thread ran a
set-uid program. That program then started at an address of the user's choice.

## Cause
An exec gives the leader's ID to the thread that made it. The keeper had read the leader's registers, waited for the page, and then wrote them
back by ID. The kernel refuses such a request only until the exec's stop has been collected, and the tracer had done that meanwhile. Any write
after any wait had the same flaw, and so did writes to memory, since `/proc/PID/mem` is opened when it is first needed.

## Fix
It is in `os`, so that no caller has to remember it. Every ptrace request fails with ESRCH while an `Exec` status waits in the tracee's queue.
A write to memory first opens the file, and then checks that it is still the old program's: a stopped thread must still answer ptrace, and a
running one must have the stub.

## Test
`tests/cases/exec-takes-registers`, and `a_program_gets_nothing_that_was_meant_for_the_leader_that_it_replaced` in `os/src/tracer.rs`.

## Cost
One more system call for each write through `/proc/PID/mem` outside roam's own addresses.

## Attacks
The change was reviewed, and its tests were repeated. That found nothing. No further program was written for it.
