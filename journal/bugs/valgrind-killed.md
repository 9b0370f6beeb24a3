# A program under valgrind was killed when it was to be held

## How it showed
Workers under valgrind ended by SIGKILL as soon as home's cores were taken.

## Cause
A held thread sleeps in `pause`, which it calls from the vDSO. Valgrind unmaps that, and the keeper ended the process for the error.

## Fix
A thread that cannot safely call `pause` is held in its ptrace stop. No signal wakes it there, so the keeper looks for one every 0.2 s (`home/src/process/stops/parking.rs`).

## Test
`tests/cases/valgrind-killed`, and `stopped-hold-signals` for signals.

## Cost
While it is held, such a process has the state `t`, and takes signals up to 0.2 s late. One that it blocks does not end the hold, and waits for its next turn.

## Attacks
A second reader read the fix and found nothing, but tried no other programs.
