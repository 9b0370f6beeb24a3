# A replay on a slower host stopped a worker that had finished in time

## How it showed
A worker was given 3 s for 1000 steps, and needed a small part of that. In a replay that took ten times the CPU time for a step, it was stopped after 104, and the status was 0.

## Cause
A replay gave a signal, a reply or a timeout once it had used the CPU time in the log. The log did not say that the process had then been idle.

## Fix
Before those, and four times a second, the runner looks whether every thread waits for home or sleeps on a futex, and logs that (`Entry::Rested`). A replay does not pass the entry until it is so again.
While another thread still computes, or a thread spins as it waits, CPU time is all there is to go by.

## Test
`tests/cases/replay-on-slower-host`.

## Cost
- Protocol: the log has a new kind of entry. A replay's plan and the news of its failure have changed too, for the pace of later tries.
- Speed: under `--recover`, the runner reads two files in `/proc` for each thread that is not in a call. It does so at most once a millisecond for a body, and less often if that is slow.
