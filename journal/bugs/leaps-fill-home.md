# A handler that leaves by a jump without a call lets a held process fill its home

Mended: see [cause-unbraked-growth.md](../cause-unbraked-growth.md). What follows is from before that.

**Open.** It is what [jumps-fill-home](jumps-fill-home.md) has left.

## How it shows
A handler with `SA_NODEFER` leaves by `longjmp`. On a full home each signal lets its process grow by 2 MB, and a hundred get a process killed.
The same goes for `siglongjmp` if SIGTRAP is blocked or ignored, if the signal stack lies above the thread's own, or if a stop comes during the jump.

## Cause
No call marks the end of such a handler.

## What was tried
Stepping from the call that restores the mask, which mends the usual form. To step through whole handlers would cost a stop for each instruction.
Not to run the handler until there is room would keep such a program from acting on Ctrl-C.

## Test
`tests/cases/leaps-fill-home`, which is expected to fail.
