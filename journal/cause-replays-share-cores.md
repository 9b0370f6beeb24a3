# Replays shared their cores with newborns, and with each other

## The problem
A job of 100 processes ran under `--recover` on a home and four one-core hosts. After 20 s home was cut off for 10 s. The four replays should then take some 20 s.
But the hosts looked idle when the link came back, so held newborns got their cores first. And each replay's host was drawn at random, so two often met.

## What was tried
| | the replays took |
|---|---|
| a sibling that shares a replay's core, and has done less than half as much, is held | 43 s in one run: two replays were on one host |
| also, home's daemon deals replays to the hosts in turn | 23 and 24 s |

To keep newborns at home until all replays have a host was weighed, and not built: a replay that fits nowhere would keep every host idle. A held sibling costs only its memory on that host, and is first in line for the next core.

## Tests
`crates/sched/tests/saturation.rs` has the hold. The dealing in turn has no test of its own, and ignores how many cores each host has.
