# A threaded process that was killed from outside its job could still write

## How it showed
After `kill` had returned to a sender outside the job, the process's other threads ran on for some 100 µs, and what they wrote took effect. The process did die of the signal.

## Cause
Natively a fatal signal marks every thread for death as it is sent. Linux skips that for a traced process (`complete_signal` tests `p->ptrace`), and the keeper hears of the signal only once one thread has stopped for it.

## Fix
Every `write`, `writev` and blocking send of a threaded process at home now stops, where before small ones did so only with a terminal or a TCP socket. There the keeper looks for a fatal signal that is
pending or that another thread has in hand, as it does [at an exit](bug-killed-but-succeeds.md), and deals the process that instead (`home/src/process/kills.rs`). One of the three filters for transfers has gone with it.

## Test
`tests/cases/killed-but-writes`. Before, 92 of 100 wrote.

## Cost
Speed at home. A small write of a threaded process took 205 µs on a busy machine, against 0.4 µs before, and its descendants take one stop for each. Calls made away cost nothing more.

## What is left
Other calls, such as `pwrite` and `rename`, a write that has already begun, and stores to shared memory still get through. Only Linux could stop those stores.
