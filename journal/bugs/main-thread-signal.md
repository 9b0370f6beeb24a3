# A process's signal went to another thread than Linux would have chosen

## How it showed
With moves, a SIGALRM ran its handler on a computing thread, and the main thread slept on. With no move at all, a SIGCHLD did the same (`child-signal-thread`). Python runs its handlers only when its
main thread wakes, so it hung.

## Cause
The kernel offers the signal to the first thread, or SIGCHLD to the one that forked, but passes over a thread that is in a ptrace stop. All are during a move, and the keeper interrupts a parent just before it
reaps a child. Besides, any thread that leaves a stop takes what is pending.

## Fix
A handled signal that another thread has stopped for is cancelled there, and queued for the right thread once that is parked, unless it then blocks the signal (`home/src/process/stops/recipients.rs`).
Its details are kept. The kernel does not say which queue a signal came from, so that is told from the details, and whatever may be a thread's own stays where it is: `tgkill`, faults, SIGPIPE, CPU timers,
and a `sigqueue` from the process itself.

The new test then failed once in five runs, for a sibling: a SIGCHLD that natively is dropped as it is sent waited for its stop, and another thread set a handler meanwhile. So the keeper notes, as it reaps a
threaded process's child, whether that end is ignored, and cancels the signal if so. It cannot know that of signals that others send.

## Test
`tests/programs/regressions/main-thread-signal.c` and `child-signal-thread`, and `tests/programs/threads/signal_recipients.c` for details, a forker that is not the first thread, and threads' own signals.

## Cost
Two more stops for a signal that is passed on, and a read of the parent's status at the end of each child of a threaded process.

## Attacks
The fix had brought four bugs, now mended: [a lost SIGCHLD](late-child-handler.md), [a stop that a SIGCONT undid](continued-twice.md), and [two kinds of signal for one thread](aimed-signals.md)
that went to the first. The last remain if the sender is outside the job (`tests/cases/aimed-from-outside`).

`signal_recipients.c` also failed by chance: with moves, 2% of the children that had ended before a handler was set still reached it. The keeper had not counted a thread that was born away.
It now does. It also goes by the forker's own mask while it has itself blocked every signal there, though that alone had changed nothing.
