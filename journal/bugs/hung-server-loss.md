# A lost process hung for as long as a file server did

## How it showed
A process whose deputy waited for a hung server was not ended when its host died, unless it had a second thread.

## Cause
Only SIGKILL ends such a wait. Natively the kernel turns a fatal signal into SIGKILL for every thread as it is sent. For a traced process it does that only when a thread takes the signal,
and a thread that waits takes none.

## Fix
While a file server is mounted at home, each new deputy gets a *spare thread*, which sleeps with all signals blocked (`home/src/trace/spare.rs`). If none of the program's threads has stopped
after 0.4 s, that one takes the signal. Dealing a signal whose action is the default no longer touches the process's memory, whose lock a waiting thread may hold.

The spare thread takes part in job-control stops. It ends before the process comes home, before a process of the job lists its threads, and before `close_range` unshares the descriptors.
The job's processes do not find it counted in `stat` or `status`. A deputy without one is ended [as a process at home is](hung-server-signal.md).

## Test
`tests/cases/hung-server-loss`. `tests/cases/spare-thread` checks that the program does not notice the thread.

## Cost
Only while a server is mounted: a thread for each deputy, which takes a few stops to make and to end, and counts against `RLIMIT_NPROC`. It shows from outside the job.

## Attacks
Forty of the small programs ran beside a FUSE mount, away and under both kinds of shuffle. So did 70 stops of a group that forks and execs, `setuid`, and `unshare`. None of these noticed the spare thread.
A limit on processes did ([mended](spare-at-limit.md)), and so did a count of links and a group's priority ([mended](spare-counted.md)). A loss on a stalled local disk had become SIGKILL ([mended](hung-disk-loss.md)).
`spare-thread` also passes on the code before this fix, as it should: it guards against the fix's side effects.
