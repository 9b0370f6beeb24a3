# The other end of a named pipe misses a guest that has to leave its host

Found by a model that was mending [moved-in-fifo-open](moved-in-fifo-open.md), which has the cause. That fix refused moves, and a shutdown cannot be refused.

## Fix
Before it stops the process, the keeper opens the same pipe in the same way, on a thread of its own (`trace/stand_in.rs`). This *stand-in* waits until the program's thread is back in its call.
If the other end comes in between, the thread is passed the keeper's file, before it takes any signal. So the bytes of a writer that has come and gone are kept, and the pipe may have been removed.
At first such a wait no longer refused a move or an image. But a model then lost bytes in four ways, so the refusal is back, and [waiting-thread-pins](waiting-thread-pins.md) with it.

The first version had a race, found by reading. The thread's own open could end while the stand-in began, and the program could close the pipe. The next writer would then meet only the stand-in.
So once a job has spread, an open of a pipe stops at its exit. For one that began earlier, the move goes ahead only if the thread sleeps on for 100 ms, and a stand-in that succeeds before the halt closes at once.
The second version lost a byte under `--shuffle 5` with a timer. By reading, a signal had ended the thread's open while the stand-in's succeeded. Such a signal now goes back into its queue.

## Options that lost
- **Waking the resumed open** by a brief open of the other end also wakes other waiters, and fails if the pipe has been removed.
- **Leaving the deputy's thread in its call** would do between hosts. A departure has to stop the thread for its registers, and a return has to set them.

## Cost
By reading, not measured: a move of such a process takes a thread of the keeper's and a millisecond or two, and a job's first move 100 ms more. After that, each open for reading at home takes one more `statx`.

## What is left
Shutdowns now [leave the call standing](../standing-calls.md). The stand-in serves only a return that is needed, and a reader that lacks memory at home.
- At a job's first move, a writer could still meet only the stand-in, if it follows another writer or a signal within the fraction of a millisecond in which it begins. [A case](stand-in-at-first-move.md) shows that.
- Nothing can stand in at a message queue or for a lingering `close` (`tests/cases/recalled-at-queue`).
- There is no stand-in for a confined job, since the keeper's open would not be confined. Nor is there for `openat2`, or a path that cannot be followed without a file server. Those waits still refuse the moves that can be refused.
- Passing the file takes three free descriptors. Without them the open fails with EMFILE.

## Tests
`evacuated-in-fifo-open`, `evacuated-fifo-reader`, `moved-fifo-reader` and `fifo-opens-in-moves`.
