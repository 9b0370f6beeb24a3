# Processes that came home for a large read were killed there

## How it showed
Twelve processes each read 300 MB with one call. Such a call is made at home, so all came to a home of 1 GB at once.

## Cause
A return was judged by the process's present size, which was next to nothing. No hold interrupts a `read`.

## Fix
The runner tells home how much of the call's buffer is untouched. The process comes only when that fits too, beside what the others there have allocated.
That memory is then kept for it until it is filled, or for as long as a read at 100 MB/s would take (`CallAtHome` in `sched/src/job/pledge.rs`).

## Test
`tests/cases/big-reads-fill-home`.

## Cost
`Request::GoHome` has another field. A process that reads only the end of a large file into a huge buffer can wait for room that it does not need.

## What is left
The buffers of `readv` are not counted. A large read by a process that is at home already was [mended later](late-sampled-growth.md).

## Attacks
The first form of this fix believed the size of the buffer. By reading, a process that read three bytes into 500 MB would then have waited for good beside a sibling that filled home and
computed until that read was over. Home now counts no more than the descriptor has at hand: a file's size, and nothing for a pipe or a socket. `tests/cases/short-read-waits` checks that.
So a large `recv` with `MSG_WAITALL` is not counted either.
