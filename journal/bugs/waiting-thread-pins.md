# A waiting thread keeps a computing process at home

Found by a model trying to break the fix.

## How it showed
Two workers compute on one core beside an idle node. Each has a second thread that waits to open a named pipe for commands. Both are still at home after 35 s, with half a core each, in 2 runs of 2. With `msgrcv` they were watched for 12 s, and stayed too. Without that thread, and with it at b1890f55, one leaves within 2 s.

## Cause
Since 35176317 `check_waits_for` refuses every departure while any thread is in such a wait, which may last for the whole run. Since 355d5dfc that refusal counts as passing, so `roam events` has no line for it; `roam why` does tell.

## An attempt that was undone
The keeper [stood in at the pipe](evacuated-in-fifo-open.md), and the case passed. A model trying to break that then lost bytes in four ways. So the stand-in serves only moves that cannot be refused.
Nothing can stand in at a message queue. The refusal stays, since it is a lesser bug than [a message that is silently lost](moved-loses-message.md). `roam why` names the wait.

[Leaving the call standing](../standing-calls.md) mended the same for guests, but cannot serve a departure. Linux gives a thread's vector registers, and takes new ones, only in a stop, and each stop ends the wait. The call's buffers would also have to stay at home.

## Test
`tests/cases/waiting-thread-pins`, which is expected to fail.
