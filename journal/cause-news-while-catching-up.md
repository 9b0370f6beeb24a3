# A process that was catching up acted on files newer than its signal

## The problem
A held process [catches up](bugs/signal-kills-held.md) before it takes a signal, so that it has set its handler. A call that listens to a pipe or a socket ends that, but one that looks at a file did not.
[The outside check](outside-check.md) saw a process write on after its SIGTERM. In `tests/cases/held-outlives-term` one finds a file that was made 0.2 s after `kill` had returned, and answers it. No native run gives that. 6ea925e does.

## Options
| the signal comes | verdict |
|---|---|
| before the first call with an effect | nearly exact. But every script that prints or opens its log before it sets a handler would die, where it survives at 6ea925e |
| as soon as a call has found a changed file or folder | siblings that save their state change the folder that Python imports from, so the later ones would die |
| **before the first effect after a call has found a changed file** | chosen (`home/src/trace/fresh_files.rs`) |

The look is at the call's exit, so nothing can change unseen between the two, and the path is in the kernel's cache. It goes by the file's time of change.
The keeper does not know when the signal was sent, and counts from a second before it saw that.

## Cost
A lookup and a `statx` for each such call while a process catches up; that was not timed. A script dies of the signal if it reads a file that is under a second older than that, and then writes, all before it sets its handler.

## What is left
**This narrows the wrong answer, and does not end it.** For up to 0.9 s of its CPU time, such a process can still act on a name that has gone, on a new folder or a listing, on `/proc`, on shared memory or a mapped file, on an `fstat`, or on a file whose server's clock is behind.
Its clock readings are later than the `kill` too. Only giving up the catching up would end all that, and held processes would then die of signals that they natively handle.

An idea that has not been tried: a killer inside the job waits, at its next call other than `kill`, until its victims have caught up. It could then see no late write. But a loop that makes other calls between its kills would [crawl](bugs/second-kill-crawls.md).
