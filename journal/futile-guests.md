# Guests that cost home more than they save it, and hosts that are slow

## Callers
[Workers with three calls for each 0.2 ms of work](bugs/callers-slower.md) were slower under roam than on their home alone. So was a Fortran program that updates a record that often:
the keeper used 28 s of CPU time for three guests whose work takes 8 s at home.

The guests' own CPU time measures the steps that they make. So a program's guests are futile when most of them mostly wait, and the keeper uses 0.8 of what they do together (`job/futile.rs`).
They then all come home, and none leaves until most of those at home make few calls.

Every Python script looks like that while it starts, and to bring all of those home would stop the main job. So a sibling at home, which has come twice as far as some guest, must still be making many calls, and have stopped growing. That last was added after the figures below, for programs that load a large input.
In 60 simulated nights the rule changed nothing.

| lab, four one-core nodes: times as long as on home alone | db09240, one run | now |
|---|---|---|
| `callers-slower` | 1.68 | 1.16, 1.17, 1.18 and 1.46 |
| the Fortran program | 3.30 | 1.63, with 1% of its CPU time away |

**The aim of 1.1 is missed.** The verdict takes 1.3 s, which is a quarter of the first job. Its run of 1.46 had 24 moves and not 14, and was not traced.
The Fortran program loses its time at home, probably in the stops for its 180,000 calls of `getrusage`. That was not profiled.
A program whose calls are not reads or writes is not seen at home, and so never counts as futile.

## Slow hosts
A job's last process stayed on a host that was three times as slow as its idle home. Each daemon now times a chain of multiplications, and says the result in its grants.
A guest comes to an idle core at home if that is 1.5 times as fast. In the lab, with a third of a core as the slow host, the last of three workers ends 12 s after the others' 18 s, which is the least possible.

The chain measures little more than the clock. A loop that fills the core would tell generations of CPUs apart, but should halve beside a busy sibling thread, and so move processes between equal machines. It was not tried.
Both have since changed: see [even filling](even-filling.md), which also moves processes from slow hosts to fast ones.
