# A `sigaltstack` of all zeros differed after a move

The [cure](#the-cure), [two more details](#the-last-two-details) and [the vfork child](#the-vfork-child) are at the end. The sections before it say how things stood until then.

## The problem
Linux stores flags of either 0 or `SS_DISABLE` for a thread without a signal stack, and shows `SS_DISABLE` for both. A `sigaltstack` of all zeros succeeds in the first state and gives ENOMEM in the second. A move leaves the second.

Which state a program starts in depends on its ancestors, so none can rely on either answer. But `tests/cases/empty-signal-stack` sets the state itself before an exec, and no native run of it gives ENOMEM. So this is a wrong answer, and the case stays marked.

## Why it stays
Only an exec leads to the state of zeros. A deputy has a signal stack of its own, from which the keeper learns whether a handler has `SA_ONSTACK`. So a process that has come home cannot be in that state.

| option | verdict |
|---|---|
| Start bodies with zeros, and keep them if the thread had them ([tried](bugs/empty-signal-stack.md)) | the case passes, but the answer is still wrong after a return. And an exec away always leaves zeros, so a program that natively gets ENOMEM would then succeed |
| Give deputies no signal stack, and ask for the handler's flags at each signal | one more stop for each signal, and each exec away must first copy the body's flags to the deputy |
| Stop every `sigaltstack`, and answer from a flag that follows forks, execs and moves | exact. Every thread of a Rust or Go program would stop for it, at home too |

The last two are cures, so this is not impossible. Neither was built: the call does nothing in either state.

## Second reading
By reading. A new thread and `SS_AUTODISARM` both leave `SS_DISABLE`, and a handler's return cannot store zeros without a size, so only an exec does lead there. A filter cannot see the structure, so the stop cannot be kept to calls with zeros.
No smaller cure was found. It is an open wrong answer, and not a proof.

## The cure
The second option, which turned out to save stops rather than add one ([guest-signals](guest-signals.md)).
- A deputy has no signal stack of its own, so it keeps what the process had. Bodies begin with zeros. A thread that has zeros has had them since its exec, in both places, so a move to either leaves them alone.
- A capture tries the four calls that change nothing in the four states that only an exec leaves (`image/src/signal_stack.rs`). In the three that are not zeros, the process stays at home. It takes an ancestor inside the job that used `SS_AUTODISARM` or `SS_ONSTACK` to get there.
- Before an exec away, the runner gives the deputy the body's flags, unless they are zeros. That costs a stop on the host for each exec, and a round trip for an exec by a vfork child or a later thread.

The third option was thought exact, and is not. A signal's frame shows the stored flags too, and a handler's return restores them: from `SS_DISABLE` that removes a stack which the handler has set, and from zeros it does not.

`tests/cases/empty-signal-stack` now leaves three kinds of flags to new programs, by fork and by vfork, away and shuffled, and reads them by a call and from a frame.

## What was still wrong
Found by reading, and not run. Both were wrong before too.
- **A vfork child that is born away has a disabled signal stack until its exec**, where natively it has its parent's. Linux keeps the stack only under `CLONE_VFORK`, which neither a body nor a deputy can use, since its parent could not be stopped.
  The new program gets the parent's flags, unless the child has come home first. It also gets them if the child has disabled the stack itself, which cannot be told from its having done nothing.
- **A stack that was set with the flag `SS_ONSTACK`** moves with flags of 0, since no query shows the difference. A frame does, and so does a call of all zeros after a later exec.

Neither is impossible to cure: a vfork could be made at home, at the price of the parent's return each time, and a capture could have a frame pushed to read the flags.

**Second reading**, with nothing built: agreed. Both are open wrong answers with a known cure, and no limits.

## The last two details
`tests/programs/regressions/inherited-signal-stack.c` showed both, and now passes.

**The flag `SS_ONSTACK`.** A capture of a thread that has a signal stack now reads the flags from a real frame. The thread gets a handler for SIGTRAP, makes one step, and is stopped at that handler's start (`image/src/signal_stack.rs`).
Then its action, vector registers and stack are put back. That is four more stops for each such thread in a move, and none for the others. A process with a signal stack and a pending SIGTRAP stays where it is until that is taken.
Stopping each `sigaltstack` instead would have been less code. But it costs every thread of Rust or Go two stops at home, and misses a handler that writes the flag into its own frame.

**A vfork child** is given its parent's stack by a call. That leaves the state of zeros, which no call can set, and which nearly every program had, since `roam run` has the Rust runtime's stack when it execs.

| option for a parent with zeros | verdict |
|---|---|
| A real vfork by a go-between, which is then killed | Not built. It would do on a host, but at home the parent would get the go-between's SIGCHLD |
| Make that vfork at home | Exact, and built. But awk has a signal stack, so the shell that it starts came home for each command, and `real_programs::awk_gives_native_results` failed. Taken out |
| Pretend zeros in calls, frames, forks and execs | **Chosen, in part**: the runner does so for frames and for the exec. And `roam run` now disables its own stack first, so a job begins as if a second thread had started it |

**Still wrong** (`tests/cases/vfork-stack-flags`), for a vfork child that is born away, of a program that was started inside the job by one with a signal stack. Its `sigaltstack` of all zeros gives ENOMEM, and one that disables its stack goes unnoticed.
If it comes home before its exec, it and its new program have `SS_DISABLE`. The cure is to stop its `sigaltstack` on a host, and to have the keeper pretend too. It is not built.

**Cost.** A vfork away takes one more stop on its host, and as a rule its exec one round trip less. An exec after a fork away takes one round trip more. Neither was timed.

## The vfork child
The rest of the pretence is now built, and `tests/cases/vfork-stack-flags` passes. It has grown to seven kinds of child, of which six failed before.

On a host such a child wears a filter that shows its `sigaltstack`, and comes home for that call. Its image says that it has zeros. At home it then stops at every call until it execs or sets a stack (`home/src/process/stops/empty_stacks.rs`):

| what tells the states apart | what the keeper does |
|---|---|
| a call of all zeros | makes it a mere query |
| a frame | corrects it, at a trap before the handler's first instruction |
| an exec | first gives the thread a stack with flags of 0, and takes that back if the exec fails. No signal is taken in between |
| a fork | passes the pretence on, and keeps that child at home until its exec |

**A wrong guess** was that every call is seen at its entry in one place. The call for which a guest has come home is entered by `reenter`, which needs the same hook.

**Cost.** One filter for each vfork away whose parent has zeros, as under `awk`, `uv` or `cargo`. It was not timed. Other processes pay nothing.

**Left, by reading:** if such a child has put on a seccomp filter of its own, or its parent had one, the keeper makes no call in it, and its new program gets `SS_DISABLE`.

What is still open shows in `tests/programs/regressions/filtered-vfork-stack.c`, which is expected to fail.
