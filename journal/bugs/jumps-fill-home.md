# A handler that left by `siglongjmp` let a held process fill its home

Its fix was replaced: see [cause-unbraked-growth.md](../cause-unbraked-growth.md). What follows is from before that.

## How it showed
As [requests-fill-home](requests-fill-home.md), with a handler that jumps back into the loop that grows. After a hundred signals the kernel killed a process.

## Cause
A handler that runs alone is held again at its `rt_sigreturn`. A jump makes none, so the process ran until it had taken 2 MB, for each signal.

## Fix
`siglongjmp` restores the mask just before it jumps. Once a handler of the process has overrun in that way, the keeper steps the thread for up to 100 instructions after each `rt_sigprocmask` of a handler that runs alone.
If the stack pointer gets back to where the signal had found it, the handler is over and the process is held (`follow_jump` in `home/src/process/stops/wakes.rs`).

To hold it at the call would be simpler. But the next signal's frame would then lie below this one's, and a timer would overflow the stack.

## Test
`tests/cases/jumps-fill-home`, which is no longer marked. It also passed its one run with cgroup v2, in an emulated machine.

## Cost
In such a process, each of these signals takes up to 100 more stops for each change of the mask. What follows the jump waits for room, as a main loop does that has a flag to look at.

## Attacks
By its author, with a timer of 20 ms. The process did not grow by a page in 8 s, and ended with its mask and its SIGTRAP handler as they were: plainly, with huge pages, a second thread, a signal stack, and a handler that changes
its mask and returns every other time. With 600 SIGSTOPs and SIGCONTs on top, a process was killed as before the fix. A stop ends the stepping, which is the likely cause.

## What is left
[leaps-fill-home](leaps-fill-home.md).
