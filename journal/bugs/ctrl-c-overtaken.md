# A delayed SIGINT was overtaken by its sender's later writes

## How it showed
A process that was away and kept using shared memory was sent SIGINT from outside its job, and its input was then closed. It found the end of the input first.

## Cause
The signal is delayed for up to 1.1 s, so that it does not find a pool's worker [as it takes a lock](ctrl-c-hangs-pool.md).

## Fix
The delay ends as soon as a call has a result that may tell of something later, or another signal is sent for a handler. The result is kept back until the deputy has stopped for the signal, so the two reach the body together.
A thread that is in a call is not taking a lock, so that moment is safe.

Three kinds of result do not end it: accesses to shared memory, writes that succeed, and reads of bytes that were in their pipe when the signal came. Without the last, a pool's worker
would be interrupted between the length of a message and its body, and would leave half a message to the next reader (`home/src/process/serving/ctrl_c.rs`).

## Test
`tests/cases/ctrl-c-overtaken`. `ctrl-c-hangs-pool` and `ctrl-c-miscounted` guard the delay itself.

With three labs on four cores, the first of those then hung once in ten runs. The likely cause is that a worker's two reads, which now wait for the tracing thread, outlasted the pause that is taken for the end of its accesses.
So a read that does not end the delay now counts as an access.

## Cost
During the delay, that process's calls all go through the tracing thread.

## What is left
The process could still hear of the sender first through shared memory. Now [only a process that maps named semaphores](ctrl-c-behind-store.md) has the delay.

## Attacks
The hang under load was older than this fix, and had [several causes](ctrl-c-hangs-pool.md#on-overloaded-cores).
