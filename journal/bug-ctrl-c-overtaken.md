# A delayed SIGINT is overtaken by its sender's later writes

**Open.**

## How it shows
A process that is away and keeps using shared memory is sent SIGINT from outside its job, and its input is then closed. It finds the end of the input first.

## Cause
The signal is delayed for up to 1.1 s, so that it does not find a pool's worker [as it takes a lock](bug-ctrl-c-hangs-pool.md).

## What was tried
Nothing yet. Sending the signal before each call would mend it, but a pool's worker reads its queue under that lock ([ctrl-c-miscounted](bug-ctrl-c-miscounted.md)).

## Test
`tests/cases/ctrl-c-overtaken`, which is expected to fail.
