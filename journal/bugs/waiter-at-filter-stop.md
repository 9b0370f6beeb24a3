# A semaphore's waiter is lost just after a move

Found by CI, in one run of `small_programs::ipc::shared_memory`.

## How it showed
Under `--shuffle 0` a process ended by SIGPWR: "it made a call in the middle of changing a semaphore". 108 more runs of that part of the test, on overloaded cores, did not repeat it.

## Cause
A freeze can stop a thread between the entry to its futex call and the runner's taking of the notice. The next host then sends that wait home without running the thread,
which stays in the seccomp stop that ended its arrival's script. If home takes the semaphore, the runner runs the thread to glibc's exchange with `PTRACE_SYSCALL`.
From a seccomp stop that first reports the exit of the skipped call, which `run_to_fault` took for a new call.

That path was found by reading. A waiter with a private futex always sleeps in a seccomp stop, and was lost in 6 runs of 6.

Wrong guesses: a stale stack page after the move, and a wrong scope from a saved reply. The second led to [waiter-scope-unseen](waiter-scope-unseen.md).

## Fix
`run_to_fault` passes over that exit. Of the other places that step a thread or run it to a call, one had the same mistake: [atomic-beside-script](atomic-beside-script.md).

## Test
`tests/programs/regressions/waiter-at-filter-stop.c`.
