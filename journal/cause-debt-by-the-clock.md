# A held process's debt ran out by the clock

## The problem
A process that was held at its start [catches up](bugs/signal-kills-held.md) before it takes a signal that would kill it. [slow-kill-loop](bugs/slow-kill-loop.md) had lost one script of sixty in three runs of ten,
and then none in 104 rounds. It did not fail here either: 15 rounds at `6ea925e`, with a busy loop on each of the lab's cores. So what killed those scripts is still not proven.

But the ways in which a process stopped counting as behind too soon had one cause. Its debt was the length of its last hold, and lapsed after that long, whatever it had got done by then:
- a guest that is kept from its core, or whose start waits for a slow link, had done next to nothing;
- a move after a release at home, or a return after a release away, forgot the debt;
- a second hold, at an exec, replaced it.

The first can be made certain. With a round trip of 40 ms, scripts that left home 1.5 s ago are still loading Python. At `6ea925e`, 3 of 5 died (`tests/cases/slow-link-kill`).

## The fix
There is one kind of debt for a released process, at home or away, where there were two. For a fatal signal it is paid only by CPU time, 100 ms in both places together, within 10 s as it already was at home.
The time since the release counts towards how long the process may catch up, and a second hold adds to the first.

A turn also ended at any 10 ms of computing between two loads, of which Python needs 5 ms on an idle machine. Once a sibling has survived the same signal by catching up, that is now 100 ms. This rests on reading, and has no test of its own.

## Cost
A small guest that was held, and is killed within 10 s and 100 ms of CPU time, first comes home. At `6ea925e` that was so for 0.9 s at most. If its host is silent, its end waits for that host.

## What is left
A process that needs more than 100 ms of CPU time to set its handler, or gets its signal more than 10 s after its release without having had that, is still killed.
