# A patched call wrote below a very small stack

## How it showed
A coroutine with a stack of 256 bytes called `getuid` often. Away, bytes below that stack changed.

## Cause
The stub that [answers inside the process](../in-process.md) kept 240 bytes below the red zone, and a real system call keeps none.

## Fix
Those bytes are now in the writable page of the body's table. The stub has no register by which to find a frame for each thread, so the process has one, with a lock. `xchg` and `jrcxz` take that without changing a flag.
A thread that finds it taken does not wait, and makes the real call, which the runner answers. When the runner takes a thread out of the stub, it clears the lock if that thread had it.

Other code used the room below the red zone too. A timed futex wait away now has its timeout in roam's own pages, and `shmat` its segment's status.
A process at home has no such pages. So a call that is resumed there still has its changed arguments below the red zone, but the old bytes are put back as it ends.

## Test
`tests/programs/regressions/tiny-stack.c` and `tiny-stack-waits`. `hot_calls` checks registers, flags and results under signals and among threads.

## Cost
One more locked instruction for each call. A call that meets another thread's in the stub takes 24 to 76 µs instead of under one.
A body has 64 KB more of address space.

## What is left
While a resumed call waited at home, another thread could still find the changed bytes: see [borrowed-stack](borrowed-stack.md).

## Attacks
Four threads read a cached file and called `fstat`, `getuid` and `getrusage` as fast as they could, with faulting buffers, a handler that made such a call every 3 ms, and forks.
Forty threads made short and long timed waits at once while another attached a segment. On one core and on two, away, shuffled and under `--recover`, every result was right and no wait ended early.
