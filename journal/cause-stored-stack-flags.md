# A `sigaltstack` of all zeros still differs after a move

## The problem
Linux stores flags of either 0 or `SS_DISABLE` for a thread without a signal stack, and shows `SS_DISABLE` for both. A `sigaltstack` of all zeros succeeds in the first state and gives ENOMEM in the second. A move leaves the second.

Which state a program starts in depends on its ancestors, so none can rely on either answer. But `tests/cases/empty-signal-stack` sets the state itself before an exec, and no native run of it gives ENOMEM. So this is a wrong answer, and the case stays marked.

## Why it stays
Only an exec leads to the state of zeros. A deputy has a signal stack of its own, from which the keeper learns whether a handler has `SA_ONSTACK`. So a process that has come home cannot be in that state.

| option | verdict |
|---|---|
| Start bodies with zeros, and keep them if the thread had them ([tried](bug-empty-signal-stack.md)) | the case passes, but the answer is still wrong after a return. And an exec away always leaves zeros, so a program that natively gets ENOMEM would then succeed |
| Give deputies no signal stack, and ask for the handler's flags at each signal | one more stop for each signal, and each exec away must first copy the body's flags to the deputy |
| Stop every `sigaltstack`, and answer from a flag that follows forks, execs and moves | exact. Every thread of a Rust or Go program would stop for it, at home too |

The last two are cures, so this is not impossible. Neither was built: the call does nothing in either state.

## Second reading
By reading. A new thread and `SS_AUTODISARM` both leave `SS_DISABLE`, and a handler's return cannot store zeros without a size, so only an exec does lead there. A filter cannot see the structure, so the stop cannot be kept to calls with zeros.
No smaller cure was found. It is an open wrong answer, and not a proof.
