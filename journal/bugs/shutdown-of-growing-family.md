# A family outgrows an equal host as it leaves for a shutdown

**Found by** a model checking a record against the promises.

**How it showed.** A parent on n1 took 40 MB more before each of eight forks. All nine had 326 MB there. At a clean shutdown six reached the idle n2, which had the same 900 MB, and took 484 MB of it. The other three found no room and ended by SIGPWR. It is the same without `--on`. If the parent has all its memory before the first fork, all nine arrive.

**Cause.** Pages stay shared across a move only through a snapshot of what the family has in common. Forks of different ages have different amounts in common, so what the snapshot lacks arrives as each one's own. `Evacuation::rescue` then asks for the whole `resident_bytes` of the next. Which snapshots the host took was not traced.

**Fix.** The largest guests leave first, so the first snapshot has all that the family has in common. During a shutdown the host keeps that snapshot, and uses it however little of it a body has. A guest for whose whole size no node has room follows its relatives without a reservation, and their runner asks its daemon for what really arrives.

With the new order alone, four workers came to a home of 250 MB and were killed: each was judged by a spare memory that did not count the one before. A return for a shutdown is now confirmed as `roam move`'s is.

**Cost.** If the power goes in the middle, more guests are left than with the smallest first.

**Tests.** `tests/cases/shutdown-of-growing-family` and `shutdown-of-large-family`.
