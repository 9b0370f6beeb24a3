# A lost process waited for a core on which to end

A loss is known after 7 s, and its parent has to see it within 10. Beside 200 programs that compute on home's one core, [a parent that is away](bugs/slow-reaper.md) took 14 s to reap 160 children.
[Lending its deputy niceness](guest-signals.md#a-parent-that-reaps-on-an-overloaded-home) brought that to 8 or 9 s, but at times one child came 1.7 s after all the others.

A lost process's deputy needs several turns at a core to end: to stop, to take SIGPWR, and to exit. It had no help. It now gets the same 20 steps when it is declared lost. It runs none of its program after that, so it cannot tell or pass them on.
Somebody who lists the zombie sees what root's `renice` would have left.

`slow-reaper` then counted 8 s in four runs of four, on a busy machine, and is no longer marked. It had counted 8 and 9 before, so these few runs do not prove the gain.
