# A resumed `recvmmsg` or `recvmsg` borrows bytes below the stack

**Mended** by [removing its cause](../cause-vain-wakes.md). What follows is from before that.

## How it shows
While such a call waits again after an ignored signal, another thread finds 16 to 80 changed bytes below its red zone. That matters only at the very end of a coroutine's stack.

## Cause
The kernel writes to the copy of the timeout or the header, so that cannot lie [in the vDSO](borrowed-stack.md).

## Why it is not mended
The process has no writable page of roam's. One that was mapped for the call would show among its mappings, and a filter of its own may kill it for the attempt.

An attempt put the time that is left into the program's own timeout, and put the old value back if nothing was received. The case passed 5 times in 5. But it only moves the fault: by reading, another thread that uses the same timeout meanwhile gets the shorter one,
which is likelier than a look below a stack. And it does nothing for the header of `recvmsg`. So it was left out.

## Test
`tests/cases/borrowed-for-receipt`, which is expected to fail.
