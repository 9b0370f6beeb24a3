# The fault matrix failed while it was setting up

## How it showed
With five labs on six cores, `matrix::cut::source` failed in 3 of 28 runs, because a relay could not reach the source's runner within 10 s.
Later `matrix::crash::source` and `matrix::crash::destination` failed in one run of all tests on 20 cores, with "the move missed feeding". Both moves had succeeded, after 3.2 and 4.9 s frozen.

## Cause
The first was probably that the daemon had no priority over its fifty runners. It has since been given ten times a runner's weight, and 17 of 17 runs passed.

The second is the test's. Before it strikes, it holds a family at the point at which the source begins to feed the destination. Each of its nodes has one core and fifty jobs, and other labs use the same cores.
A destination gives a feeder up that is silent for 3 s, and fetches from home, as it should. The test took that for a failure, although no fault had been struck and no promise broken.
It is not a new slowness: on three cores of their own, the commits before and after the latest fixes took 43 and 45 s.

## Fix
If that one move succeeds without the source, and was frozen for those 3 s, its family must still end with the right result, and a new family takes its place, five times at most.
A move that misses its point sooner, or misses any other point, fails the test as before. The load, the limits and all that is judged after the fault are unchanged.

## Test
`matrix::`. The new path was tried by stopping the source's daemon for 4 s at that step.

A second reader agreed that the old test was wrong, and that the checks after the fault are as strict. Now a stall of 3 s at that step passes whatever its cause, and that overload caused these two is inferred.

## Cost
None.

## Second reader
The change is as strict: no fault is struck until a family is held at the feeder, the one that it replaces must pass, and the wait's own limit bounds the tries.
The code before the latest fixes also gave its feeder up once, with four labs on five cores. At that load the set-up fails in other ways too, before and after them: a lab needs about three cores.
Another reader found the bound of five replacements stricter than before, since it only adds a way to fail.

## Shared cores
In the next run of all tests, on 32 cores, two more failed while setting up: in one a node did not answer for 8 s, and in the other a move never reached its point. The machine's load passed 480; that this was the cause is inferred. Alone on three cores, or two labs on four, the tests passed.
Each node of these labs needs all of its core, and seventeen tests at a time have more nodes than the machine has cores. So the matrix now runs first, and five at a time on 32 cores (`.config/nextest.toml`).
No test has changed, but this is an easier condition: the matrix no longer runs on an overloaded machine. That a node with fifty jobs and a part of a core can be silent for so long is still a known issue.

A second reader checked every change to `.config/nextest.toml` since dc0dbba. No test is left out or retried, and none has other limits, work or seeds, so each test is as strict.
The run as a whole is weaker in one respect: neither the matrix nor the tests of placement meet an overloaded machine by chance any more, and no test has taken that over.
