# A shutdown spends its time on nodes that home cannot reach

**Found by** a model checking a record against the promises.

**How it showed.** Home was cut off from 21 of 23 hosts, which the other two still heard. At a clean shutdown of n1, five of eight guests of 40 MB stayed there, though n2 was idle, in reach and had room for all. The job had `--on n1`.

**Cause.** `ask_for_room` in `crates/daemon/src/grants.rs` asks the nodes that gossip lists as up one at a time, in random order, and waits 8 s for each. `Evacuation::rescue` gives that 10 s. Nothing remembers who did not answer, so each try reaches two nodes drawn afresh, and the host gives up for lack of progress.

**State.** Open. `tests/cases/shutdown-asks-unreachable` shows it, and passes with `CONTROL=1`.
