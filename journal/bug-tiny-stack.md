# A patched call writes below a very small stack

## How it showed
A coroutine with a stack of 256 bytes called `getuid` often. Away, bytes below that stack changed.

## Cause
The stub that [answers inside the process](in-process.md) keeps 240 bytes below the red zone, and a real system call keeps none.

## Attempt
None was built. The stub needs room for each thread, and has no free register by which to find it elsewhere: only `rax`, `rcx` and `r11` may change, and two of them hold the call and the way back.
Nothing tells where a coroutine's stack ends, so the runner cannot leave out those that are too small. What remains is to answer no call inside the process, which makes each take 25 µs in place of 0.5.

## Test
`tests/cases/tiny-stack`, which is expected to fail.
