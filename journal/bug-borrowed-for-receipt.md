# A resumed `recvmmsg` or `recvmsg` borrows bytes below the stack

**Open.**

## How it shows
While such a call waits again after an ignored signal, another thread finds 16 to 80 changed bytes below its red zone. That matters only at the very end of a coroutine's stack.

## Cause
The kernel writes to the copy of the timeout or the header, so that cannot lie [in the vDSO](bug-borrowed-stack.md).

## Why it is not mended
No fix has been written. The process has no writable page of roam's. One that was mapped for the call would show among its mappings, and a filter of its own may kill it for the attempt.

## Test
`tests/cases/borrowed-for-receipt`, which is expected to fail.
