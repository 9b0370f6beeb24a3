# Moves to a slow host kept all others from leaving

## How it showed
A simulated storm, that of seed 8, left a node idle for 30 s beside held work. It had passed with [even filling](even-filling.md) alone, and with smaller images of young forks alone.

## Cause
Two images of 26 MB were on their way to a host with 100 Mbit/s, which had yet to get their family's template. They counted as filling home's link, which was nearly idle, so no sibling could leave for over 10 s.
The one that left next was then fed its template slowly too.

## Fix
A large newborn's move no longer counts against its link once it has taken 2 s and four times its expected time (`job/tally.rs`).

## What is left
**That mends this seed, and not the class.** Of 240 storms, 19 fail with the fix and 19 without; at `ca835ef6`, with an older model, 11 did. The test has the first eight; `STORMS=10` shows the next failure.
Eleven were looked into. In each a held process's own move lasted for 20 s or more, as a rule to or by way of a host with a tenth of the others' link.
The cure is to call off such a move and send the process elsewhere, for which placement has no order. Real hosts can change their feeder, which the model's cannot.
One of the 19, and two of the 11, instead ran a host of 1 GB out of memory. [That was the model's fault](bugs/simulated-host-overfilled.md).

## Calling a move off, which was not kept
A held process's move to a host was given up once, after 10 s and twice its expected time, and other hosts were asked first. Then 12 of the 240 storms failed, against 18 before.

| storms | what kept the node idle |
|---|---|
| 7 | home's link counted as full of other moves, in some of them moves to a slow host. The promise exempts a full link, and the simulator's check does not |
| 4 | one move lasted for about 30 s or more all the same |
| 1 | nothing: a host ran out of memory |

On a network that is slow everywhere, the rule would throw away 10 s of every such move. Placement has to know each host's link first, and it keeps one speed for the whole job.

## What the idle nodes wait for
Twelve failing seeds were looked at again, with each move printed at 15 and 30 s of idleness. No single rule would mend them.

| storms | the held process waits for |
|---|---|
| 7 | its family's template, on its way to a host with 100 Mbit/s. 400 MB take 33 s there |
| 5 | the same template on its way to a fast host, from a slow one that was asked to pass it on |

Real hosts can change their feeder, so the second kind may be the model's alone. The first needs the speed of each host's link before the move begins.
