# A guest's handler ran just before the `poll` that it should cut short

Found by a model testing real programs, at 1505b09d. Mended.

## How it showed
A local `rsync -a` (3.5.0) of three files stood still as it ended, with its receiver in a `poll` of 60 s: 1 run of 9 under `--on n1` on
nodes of one core, and 5 of 6 under `--shuffle 1500 --recover`. Linux allows the outcome, but natively the gap is a few instructions.

## Cause
The generator ends the receiver by SIGUSR2, whose handler sets a flag. The receiver looks at that and polls. Away, a signal that
reached the deputy before the call had it withdrawn, and the call was made afresh after the handler. So the gap was a whole trip home.

## Fix
The runner notes that the handler has overtaken a wait (`Overtaken`). If the handler returns to that very call, home makes it with a
ptrace interrupt pending. So home's kernel ends it with EINTR where it would block, and a `poll` that is ready or a read of a file
gives its result. Left out are [outputs and waits of no time](handler-fails-ready-calls.md), calls that `SA_RESTART` restarts, waits under a mask of their own, and a `sigtimedwait` for that signal.

The note travels in the image. A thread that comes home inside the handler is followed for up to 64 calls, and one that comes home at a
wait enters it before it takes a signal. The log of `--recover` has the same entries as before.

Not chosen: EINTR from the runner itself, which cannot know whether the call would block; and keeping the handler back until home has
tried the call, which a replay could not repeat.

## Cost
An overtaken call takes two or three more stops at home. A `nanosleep` loop under a timer of 1 to 1.5 ms seemed to get less sleep
(over 1.5 s for 0.2 s, against 0.9 to 1.5 s), so a tick of a repeating `ITIMER_REAL` leaves such a sleep to the next tick, as before.

## What is left
A handler can still come first, as Linux allows, for a futex wait, the open of a named pipe, and a write.
`tests/cases/signal-slips-before-futex`, which is expected to fail, shows the first.

## Tests
`tests/cases/signal-slips-before-poll` and `signal-overtakes-waits` both fail at 1505b09d. With the fix, `rsync` stalled in 0 of 116 runs
(`--on`, `--recover`, `--shuffle 20` and `1500`). Before it, 2 of 3 stalled under `--shuffle 1500 --recover`, and 1 of 13 under `--shuffle 20`.

About one child in a thousand still slept through the signal. Its handler had interrupted the program's own code between the look and
the call, mostly the dynamic linker as it bound `poll`. So both programs are linked with `-z now`.
