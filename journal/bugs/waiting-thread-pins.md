# A waiting thread keeps a computing process at home

Found by a model trying to break the fix.

## How it showed
Two workers compute on one core beside an idle node. Each has a second thread that waits to open a named pipe for commands. Both are still at home after 35 s, with half a core each, in 2 runs of 2. With `msgrcv` they were watched for 12 s, and stayed too. Without that thread, and with it at b1890f55, one leaves within 2 s.

## Cause
Since 35176317 `check_waits_for` refuses every departure while any thread is in such a wait, which may last for the whole run. Since 355d5dfc that refusal counts as passing, so `roam events` has no line for it; `roam why` does tell.

## Not fixed
The refusal stays, since a process that keeps to its home is a lesser bug than data that is silently lost. `roam why` names the wait. Only [a move for lack of memory](waiting-thread-stalls-job.md) now passes over a waiting reader.

These options were judged by reading, and none was built:
- **Refusing only if no other thread computes** brings back [moved-in-fifo-open](moved-in-fifo-open.md) and [moved-loses-message](moved-loses-message.md) for every program with threads.
- **Passing over readers in every move** loses the bytes of a writer that opens with `O_RDWR` and closes during the move.
- **A stand-in open by the keeper** lets an ordinary writer come and go unseen, so the resumed open has to be woken, which wakes other readers too. If a handler ends that open first, bytes are lost that are safe today. And nothing can stand in at a message queue.
- **Leaving the thread in its call** is exact. But a departure has to stop each thread to read its registers, and the call's buffers are in memory that leaves.

`tests/cases/waiting-thread-pins` shows it, and is expected to fail.
