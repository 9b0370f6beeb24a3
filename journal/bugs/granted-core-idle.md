# A core that was granted to callers stayed nearly idle

**Later:** [such a core could stay granted twice](../cause-core-granted-twice.md).

## How it showed
One job's guests waited for their home and used a tenth of a host's core. Another job's processes were held meanwhile.

## Cause
A node knew only what it had granted, and not what was used.

## Fix
The daemon measures each job's guests and runner. A core of which they have used less than 40% for 15 s, and nobody else the rest, stays theirs, and is also granted to somebody else (`crates/sched/src/node/unused.rs`). The kernel shares it by weight. Once the first job uses it again, it counts as one core, and goes to the better right.

## Test
`tests/cases/lent-core`, and the unit tests in that file. `tests/cases/granted-core-idle` showed the bug, but passes by itself on a machine where its callers use over a fifth of a core.

## Cost
The daemon reads a file and a clock for each job at each tick, which it did only while users competed. Callers on such a core wait a little longer for it.

## Marked cases for what is left
`tests/cases/half-idle-core` shows a core that is used by 57% while another job's processes are held.
