# A socket's timeout ends early after a return home

Found by CI, in `small_programs::ipc::internet_sockets` under `--shuffle 0`: a timeout of 200 ms ended after 186. By reading, f5c7b585 brought it, so no release has it.

## How it shows
A guest has just made a call on a socket with `SO_RCVTIMEO` when it is brought home. If a move or an ignored signal then wakes that call, it fails with EAGAIN too soon, by the time since the thread's call before.

## Cause
The keeper notes when each call is given to a deputy thread, and keeps that until the next. At a return it kept the time for any thread that was to go back into a call.
But a thread that the body brings to the start of a wait, so that no handler slips in before that, is in a call that home has never begun. It got the earlier call's time.

## A wrong guess
That Linux ended the wait early, since it counts such a timeout in ticks, which can lag in a virtual machine. None of 184,206 native waits ended more than a tick early.
Ten jobs on six cores did not show the bug either, in 1,000 waits. With 36 jobs, about one wait in 75 ended early, one after 27 ms.

## Fix
The time is kept only with a call that was saved at home. None of 7,200 waits then ended early in the same crowd. It has no cost.
A call that is brought so counts from its first interruption, as any that begins at home does: see [timeout-doubled-by-move](timeout-doubled-by-move.md).

## Test
`tests/cases/return-shortens-timeout` failed 6 of 6 runs without the fix. Its first form passed without it, because the first move had brought all threads into step.
