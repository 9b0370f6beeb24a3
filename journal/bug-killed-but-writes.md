# A threaded process that was killed from outside its job can still write

**Open.**

## How it shows
After `kill` has returned to a sender outside the job, the process's other threads run on for some 100 µs, and what they write takes effect. The process does die of the signal.

## Cause
Natively a fatal signal marks every thread for death as it is sent. Linux skips that for a traced process (`complete_signal` tests `p->ptrace`), and the keeper hears of the signal only once one thread has stopped for it.

## Why it is not mended
Exits and execs are [stopped and looked at](bug-killed-but-succeeds.md), so the status is right. To hide the rest, every call of every threaded process at home would have to stop, and stores to shared memory would still get through.

## Test
`tests/cases/killed-but-writes`, which is expected to fail.
