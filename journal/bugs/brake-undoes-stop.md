# A growing process at home can lose a SIGSTOP that comes just after a SIGCONT

Found by a model reviewing the code.

**How it showed.** A process that took fresh pages on a home of 256 MB was sent SIGCONT and then SIGSTOP. After 38 to 687 rounds it computed on for good.

**Cause.** The brake stopped a thread by SIGSTOP, which discards a pending SIGCONT. `Brake::intercept` therefore sent that again, late, and so discarded a later SIGSTOP.
The SIGCONT that was sent again also [named the wrong sender](brake-loses-sigcont.md).

**Fix.** At home the brake sends signal 33, and all the repairs are gone. A runner keeps SIGSTOP, which no guest can block, since job control acts on deputies and not on bodies.

| option | verdict |
|---|---|
| send no SIGCONT while a stop is pending | leaves a smaller window. Not built |
| SIGURG or SIGWINCH, which are harmless if they escape | worker threads often block all signals, and the keeper itself hides ignored ones. They also merge with the program's own |
| any signal, kept unblocked behind the program's mask | every `sigprocmask` would have to stop, which makes a shell's loop five times slower |
| **signal 33** | glibc needs it in every thread for `setuid`, and musl reserves it too, so neither lets a program block it. It is queued, so it merges with nothing |

Four things had to follow, all found by reading:
- A raw call can block it. The BPF program reads the thread's mask, and then sends nothing, or the program would find a queue full of them.
- The keeper looks for pending signals that are fatal, and by default this one is. `SignalSets::action` calls it a stop while it is pending for one thread.
- A child of `posix_spawn` ignores it, so the keeper might have hidden it.
- Beyond `RLIMIT_SIGPENDING` it loses its details, and seems to come from process 0.

**Tests.** `tests/cases/brake-undoes-stop`, `brake-loses-sigcont`, and those in `brake/mod.rs`. The unit test of the resending went with that code.

**Costs.** A thread is left to the samples while it blocks signal 33. The keeper reads the kernel's types at the start of each job, and without them has no brake.
On a busy machine, 30 runs of `roam run true` took 27 ms each, against 15 ms before.

`tests/cases/brake-blocked` shows what is still open: workers that block signal 33 fill their home beside a late keeper.
