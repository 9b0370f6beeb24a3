# A parent that forks while it is away

## The problem
On a busy home a farm's parent leaves while it fills its table. Its children are then all born on that host. [Snapshots](families.md) were made only at home, so each child moved whole:
24 children of a 200 MB parent took 37 s, against 4.4 s when the parent had stayed.

## Options
| option | verdict |
|---|---|
| bring a large parent home at its second fork | not built. It needs room at home, sends the table over home's link twice more, and overrules `roam move` |
| the host takes the snapshot, and heads the relay | built, and not enough |
| **the same, and home keeps one copy for those who come there** | chosen |

Four nodes at 1 Gbit/s, a table of 105 MB and 24 children. The parent's own move and one copy for each other node make 420 MB.

| | MB that all nodes received |
|---|---|
| the host's snapshot alone | 894 and 746 |
| with home's copy | 471 |

It had been overlooked that home is a destination too. A quarter of the children went there, each whole.

## How it works
- When a body leaves whose family has forked twice on that host, and shares 4 MB or more, the runner forks a frozen copy of it, names that by its hash and a fresh secret, and offers it to the relay. Other hosts make their templates from it as from home's.
- The snapshot wears the body's filters, so no arriving body is forked from it. For one that comes back, the host copies it into an ordinary template.
- It needs a PID, and home has given it none. It takes a random one. If that turns out to be a body's, the snapshot goes, or one move fails and is made whole.
- A deputy cannot be forked from a template. So the keeper draws the snapshot into a sparse file, checks its hash, and copies from that into each process that comes home. It keeps the file for 15 s after the last.

## Limits
- Those who come home share no RAM there. The copy is made only if home has four times the process's size to spare, and not for a process that must come home at once.
- A host whose owner is back feeds nobody, and home cannot step in for it. Its guests leave whole, as before.
- If no host that has the snapshot will feed, one move fails, and the next is made whole.
- A parent that makes fresh data for each child gets a snapshot only each time that its forks have doubled.

## Tests
`the_children_of_a_parent_that_is_away_take_its_table_to_each_host_once` counts the bytes, and has each child check its memory. The test after it crashes the host of the snapshot.
