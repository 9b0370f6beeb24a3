# A read takes another file's bytes if its descriptor is replaced as it wakes

**Mended** by [removing its cause](../cause-vain-wakes.md). What follows is from before that.

## How it shows
A thread is blocked in a read of a pipe. Another sends it an ignored signal and at once gives the descriptor's number to another pipe. At home, the read took that pipe's byte in 11 to 38 of 300 rounds, and at `a224000` in 171. Away it did in none of 200.

## Cause
At a close, the keeper [looks for the descriptor's readers](closed-in-read.md) in `/proc/TID/syscall`. That says only "running" of a thread that has been woken and has yet to stop.

## Why it is not mended
No fix has been written. The close could interrupt every running thread and wait for it. But one whose signal another thread has taken makes its call again without a stop, and then looks like a new reader.
The [cure for writes](closed-as-write-wakes.md) would be exact, at two stops for every read of a threaded process at home.

## Test
`tests/cases/closed-as-read-wakes`, which is expected to fail.
