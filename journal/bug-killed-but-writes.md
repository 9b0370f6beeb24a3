# A threaded process that was killed from outside its job could still write

**Mended only for `write`, `writev` and sends.**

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

Ordinary programs pay that. These are single runs on a home with three cores, with output to a file. With a terminal they were as slow before.

| program | natively | at `6753109` | since |
|---|---|---|---|
| Java prints 50,000 lines | 0.18 s | 0.23 s | 11.3 s |
| node prints 50,000 lines | 0.32 s | 0.42 s | 10.7 s |
| Python with a second thread logs 50,000 lines | 0.5 s | 0.55 s | 12.8 s |
| `Pool.map` of 15,000 empty tasks | 0.5 s | 0.88 s | 4.3 s |

Eight threaded workers on four nodes still spread. They took as long as before with 1,500 writes each, and 7.8 s instead of 5.3 s with 10,000.

## What is left
Other calls, such as `pwrite` and `rename`, a write that has already begun, and stores to shared memory still get through. Only Linux could stop those stores.
`tests/cases/killed-but-renames` shows three of these, and is expected to fail: 26 of 30 processes stored, wrote and renamed after the signal.

## Attacks
Besides that case, many threads that wrote at once [starved the youngest](bug-busy-writers.md), which is mended.
