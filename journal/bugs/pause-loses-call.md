# A stop of a runner lost a guest's call

## How it showed
A model checking roam's assumptions found a guest asleep for good within 50 stops of its runner, on Linux 6.12 with `preempt=full`.

## Cause
A seccomp listener takes its lock interruptibly. If a stop meets that wait, a poll gives `POLLERR`, which was taken for "no call", and an answer gives EINTR, which was taken for a dead caller.

## Fix
The runner wakes for an error too, polls again after one, and repeats an interrupted answer. Which of the three the case had met was not traced.

## Test
`tests/cases/slow/pause-loses-call`, which fails at b1890f55.

## Cost
None.

## Outside `make test`
Its emulated Linux 6.12 gave no verdict in 2 of some 35 runs of three cases, and 12 runs aimed at that did not show the cause. So this case, `clock-at-1970` and `unforced-memory` are run by hand.
A second reader objected that nothing then guards the two fixes, and that a hang which roam provokes would look the same. The cause is still to be found.
