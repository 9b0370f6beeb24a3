# A resumed call borrowed bytes below the stack

## How it showed
While a call that was woken in vain went on waiting at home, another thread found up to 80 changed bytes below a stack with less than 208 to spare.

## Cause
The keeper put the time that was left, and the call's signal mask, below the red zone. Putting the old bytes back afterwards had mended only [the rest of tiny-stack](tiny-stack.md).

## Fix
They now go into the padding between the end of the vDSO's file and the end of its page (`home/src/trace/spare_memory.rs`). That belongs to no object of the program's, a tracer can write there as it sets a breakpoint, and the kernel needs only to read it.
A page of roam's own would show among the mappings, and mapping it takes a call that the process's own filter may forbid.

## Test
`tests/programs/regressions/borrowed-stack.c`.

## Cost
Such a process has its own copy of one page of the vDSO. Each resumed wait with a `timespec` takes some ten calls more of the keeper's.

## What is left
The stack is still used for what the kernel has to write to, in a resumed `recvmmsg` with a timeout or `recvmsg` with a control buffer, and when the padding is full. On Linux 7.3 it has room for 26 calls at once.

## Attacks
The change was read by a second engineer, without a finding. No other program was written against it.

What is still open shows in `tests/programs/regressions/borrowed-by-many.c`, which is expected to fail.
