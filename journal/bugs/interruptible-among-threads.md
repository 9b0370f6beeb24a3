# A FUSE server gave a close up, though its caller had the ignored signals blocked

## How it showed
Three Python threads ran commands and closed files under a SIGWINCH every 3 ms. About one close in a hundred was interrupted, and the data lost. Natively it was under one in a thousand, since a thread blocks all signals around a `vfork`.
It was found in an attack on [interruptible-range](interruptible-range.md), and is as old as the [cure for `close`](interruptible-server.md).

## Cause
A thread that blocks a pending signal has Linux wake the others for it, even one that is stopped at the entry to its call. The keeper then blocks the signal there too, but that does not take the wake-up back, and FUSE goes by the wake-up alone.

## Fix
In a threaded process the thread steps out of the call with those signals blocked, which clears the wake-up, and enters it again (`Reentry` in `home/src/trace/call_tracing.rs`). They stay blocked meanwhile. A stop for anything else unblocks them, and the two steps begin again.

## Test
`tests/cases/interruptible-among-threads`, at home and away.

## Cost
One more stop, or three in a thread whose calls are traced, for each call of a threaded process that is made with the ignored signals blocked. That happens only beside a FUSE mount other than those of every desktop.

## What is left
By reading, a process with one thread is exposed for the microsecond between its entry to the call and its stop there.
