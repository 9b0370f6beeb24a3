# A threaded process that was killed from outside its job could still write

## How it showed
After `kill` had returned to a sender outside the job, the process's other threads ran on for some 100 µs, and what they wrote took effect. The process did die of the signal.

## Cause
Natively a fatal signal marks every thread for death as it is sent. Linux skips that for a traced process (`complete_signal` tests `p->ptrace`), and the keeper hears of the signal only once one thread has stopped for it.

## Fix
Every `write`, `writev` and blocking send of a threaded process at home now stops, where before small ones did so only with a terminal or a TCP socket. There the keeper looks for a fatal signal that is
pending or that another thread has in hand, as it does [at an exit](killed-but-succeeds.md), and deals the process that instead (`home/src/process/kills.rs`). One of the three filters for transfers has gone with it.

## Test
`tests/cases/killed-but-writes`. Before, 92 of 100 wrote.

## Cost
Speed at home. A small write of a threaded process takes some 110 µs to a file and 170 µs to a pipe on a busy virtual machine, against 0.4 µs before, and its descendants take one stop for each. Calls made away cost nothing more.

At first it took 205 µs or more. A tracer that does nothing but resume needs 60 µs for a stop on that machine, nearly all of it for waking two idle cores in turn. A profile of the keeper showed the rest:

| part | µs | now |
|---|---|---|
| a second stop, at the call's exit | 80 | left out for a `write` of up to 4096 bytes to a file, `/dev/null` or an eventfd, which no wake-up can cut short (`Transfer::is_whole`). [Pipes](closed-as-write-wakes.md), sockets and terminals keep it, and so do files if FUSE is mounted |
| reading the thread's `status` for pending signals | 40 | unchanged, since the quicker look [missed some signals](killed-at-signal-limit.md) |
| asking each other thread whether it has stopped for a signal | 15, with 21 threads | asked only if some tracee has anything to report |

These are single runs on a home with three cores, with output to a file. The last column is from a later run, in which the native times were 0.16, 0.24, 0.34 and 0.5 s.
It was made without the read of `status`, which adds about a third. Into a pipe or a terminal a write still takes two stops, and so do those of `Pool.map`.

| program | natively | at `6753109` | with two stops | with one |
|---|---|---|---|---|
| Java prints 50,000 lines | 0.18 s | 0.23 s | 11.3 s | 4.2 s |
| node prints 50,000 lines | 0.32 s | 0.42 s | 10.7 s | 4.8 s |
| Python with a second thread logs 50,000 lines | 0.5 s | 0.55 s | 12.8 s | 4.6 s |
| `Pool.map` of 15,000 empty tasks | 0.5 s | 0.88 s | 4.3 s | |

With two stops, eight threaded workers on four nodes still spread. They took as long as before with 1,500 writes each, and 7.8 s instead of 5.3 s with 10,000.

What remains is the stop itself. The bare tracer needed only 15 to 27 µs when it polled instead of sleeping. The keeper does not poll, since it would then take a core from the job, or from the desktop's owner.

## What is left
[Other calls that change files](killed-but-renames.md) have since been given the same look. A write that has already begun, and stores to shared memory, still get through.

## Attacks
Besides that case, many threads that wrote at once [starved the youngest](busy-writers.md), which is mended.
