# A fatal signal waits for the tracer

## The problem
Natively the sender of a fatal signal ends the whole process within its `kill`: the kernel notes the status, and gives every thread SIGKILL (`complete_signal`). It skips that if the thread that is named, which for a process is the first, is traced.
The process then ends only once a thread has taken the signal and been resumed. That has two effects.

1. Other threads run on for some 100 µs, and [can store to shared memory](bugs/killed-but-renames.md#what-is-left) (`killed-but-stores`).
2. A thread in a wait that only SIGKILL ends, as for a hung server, never takes the signal. The keeper sent SIGKILL instead, and [corrected the status](bugs/hung-disk-signal.md) for a parent in the job.
   [One outside](bugs/hung-first-process.md), or [one with an io_uring](bugs/hung-child-ring.md), was told of a signal that nobody had sent.

## What has changed
The second is now a late end, and no longer a wrong status. SIGKILL is sent only if the parent will be shown the true signal: it is in the job, in its PID namespace, and has no io_uring open. Otherwise the process ends with its call,
and after 2 s the job's terminal is told so, and that `kill -9` ends it at once. A process that is lost with its host is still killed, since a loss has to be seen within 10 s.

Linux itself can be that late. In a lab without roam, `bash -c 'trap : USR1; read x <nfs/data'` waited for a stopped FUSE server, and was sent SIGUSR1 and then SIGTERM. Three seconds later it was still in state D, and it ended with 143 once the server went on.
The kernel passes over a sleeping thread that already has a signal to take.

`tests/cases/hung-late-end` fails with 6ea925e, which gave 137 and 9. The cost is that Ctrl-C no longer gets rid of a job's first process while its server hangs, if that has one thread and is at home. A shell loop used to go on to its next command there, since it was told of SIGKILL.
An earlier attempt had judged the late end to be the worse bug. It is chosen now because a wrong answer counts for more than a slow one.

## Why no more can be done
`killed-but-stores`, `hung-first-process` and `hung-child-ring` ask for the end within the `kill`, or for a prompt end with the true status. Each step below can be attacked by itself.

1. **The first thread has to be traced.** It wears a filter that refers calls to a tracer, which cannot be taken off, and without a tracer those calls fail with ENOSYS. Neither user notification nor BPF can stand in exactly.
   Only that thread's being traced counts, so letting others go gains nothing.
2. **It cannot be an untraced dummy**, with the program in a second thread. The program would see that `gettid` is not `getpid`, `/proc/PID` would describe the dummy, and `unshare` of a user namespace would fail.
3. **So the sender's `kill` returns before anything has happened.** The sender may next set a flag in shared memory, at which a running thread stores. No call of the job's lies between, so there is nothing to stop. An outside sender wears no filter.
   That settles the stores. Keeping every other thread from running would not help either, since the first may be the one that stores.
4. **A killable wait ends only if the thread has SIGKILL pending.** The kernel sets that in three ways: for SIGKILL itself, which also fixes the status; by the shortcut, which step 1 rules out; and when another thread of the process takes a signal, exits the group or execs.
5. **There is no other thread.** Only a thread of the process can make one, and its only thread is in the wait. One that was made beforehand is seen as in step 2, and by the last `exit`. A deputy has one, since its calls pass the keeper.
6. **It cannot be let go once it waits.** `PTRACE_DETACH` needs a stop. Ending the tracing thread kills it by `PTRACE_O_EXITKILL`, and without that option it [went on waiting](bugs/hung-server-status.md), for the same reason as the native run above.
7. **After SIGKILL the status cannot be changed.** A wait reads the group's exit code, which is set as SIGKILL is sent. The exit stop comes later, and a tracer can write only the thread's own code. So the result has to be corrected in the parent's memory,
   which needs a stop between the wait and its use. A parent outside the job has none, and a ring's result comes without a call.

## What is left of the wrong status
After a kill in place of another signal, SIGKILL still shows in the zombie's `/proc/PID/stat`, to a 32-bit wait, and to a parent that makes its ring only after the kill or has no descriptor for it. So it does to any parent that cannot be corrected,
if a lost deputy without a spare thread waits for a server.

## Second reading
By reading; nothing was built.

**The two hung cases: the argument holds.** Three more ways were looked for. A second fatal signal after the tracer has gone finds a sleeper that already has one to take, and is passed over. A core dump no longer ends other processes that share the memory.
A kernel worker, as of an `io_uring`, blocks the signal. A first process that is only a proxy for the program could report any status, but would not have the program's PID.

**The late end is not a native answer, though.** The native run above is of another program, which had a handled signal pending. `cat` under `timeout` always ends at once. So both cases stay limits, now of lateness.
At a terminal the cost is larger than it sounds: Ctrl-Z waits too, so the `kill -9` has to come from another terminal.

**`killed-but-stores`: it holds for a tracer, but step 3 is too strong.** A BPF program on the tracepoint `signal_generate` runs inside the sender's `kill`, and since Linux 6.13 `bpf_send_signal_task` lets it signal each thread of the target.
This kernel has both, and the keeper already loads BPF programs. Such a program would run for every signal on the machine, and would have to judge from the kernel's own structures that the signal is fatal. It was not tried.
So there is no cure on Debian 12's or Debian 13's kernel, and there may be one on later ones.

What is still open shows in `tests/cases/hung-child-stat`, which is expected to fail.
