# A move takes a receiver out of its message queue

Found by a model testing the core.

## How it showed
A message that is sent to a process that waits in msgrcv is handed over at once, so the sender may then remove the queue.
During a move the receiver is not waiting. The message, whose msgsnd has succeeded, goes with the queue, and msgrcv fails with
EINVAL.

It failed 4 runs of 4. It is right without the move, which the case checks. Under `--shuffle 15`, 9 of 40 messages were lost. Three more forms showed there, and never natively: `msgrcv` gave EINVAL for EIDRM (10 of 40), `mq_notify` fired although a receiver waited (12 of 40), and a read of a terminal whose master closed gave 0 and not an error (8 of 30).

## Cause
By reading: a move takes the thread out of its call for the whole stop, and the call is made again afterwards. `roam_abi::queues` lists the waits whose absence others can see, and has only semaphores and `EPOLLEXCLUSIVE`.

## Fix
That of [moved-in-fifo-open](moved-in-fifo-open.md), with the same cost and the same remainder. The form with a terminal whose master closes was not tried.

`tests/cases/moved-loses-message` shows it.
