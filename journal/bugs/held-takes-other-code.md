# A held process took a kill as SI_QUEUE

Found by a model trying to break [catching up](signal-kills-held.md).

## How it showed
A held newborn gets a `kill`, catches up, blocks the signal and takes it by `sigwaitinfo`. Its code was `SI_QUEUE`, not `SI_USER`.

## Cause
The keeper can send a signal again only as `SI_QUEUE`. A stop for the signal restores the code, and `sigwaitinfo` makes none.

## Fix
A `sigwaitinfo` that begins while the process catches up is followed to its end, and its answer is restored (`restore_taken`).

## Test
`tests/cases/held-takes-other-code`.

## Cost
One more stop.

## What is left
A signalfd, and a `sigwaitinfo` after the catching up, still show `SI_QUEUE`. The process could be made to queue the signal for itself, with any code. That was not built, since a seccomp filter of its own could kill it for the call.
