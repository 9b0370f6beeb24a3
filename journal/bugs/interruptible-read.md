# An ignored signal makes a read of a FUSE file fail in a threaded process

**Mended** by [removing its cause](../cause-vain-wakes.md). What follows is from before that.

## How it shows
The read fails with EINTR, if the server honours interruptions and another thread takes the signal. So can the other calls that could be made twice, such as `stat`.

## Cause
The server is told of any pending signal. The keeper has such a call made again when its thread stops for the signal, and [this one does not stop](../ignored-signals.md).

## Why it is not mended
A filter cannot tell which file system a call reaches. In an attempt a threaded process with a FUSE file open stopped at every read, and made those of such files [as a close is made](interruptible-server.md). That left 1 to 6 of 200 reads failing, for [a reason that closes shared](interruptible-among-threads.md).
With the signals also blocked at the stop at the call's entry, the case passed 5 times in 5.

It was left out because each read of such a process, of any file, then stops for good, in its children too. A watched read took 162 µs instead of 0.4. And it does nothing for `stat` and the other calls on a path, which would all need two stops.

## Test
`tests/cases/interruptible-read`, which is expected to fail.
