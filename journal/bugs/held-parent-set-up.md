# A test of held parents waited in vain for parents to be held

## How it showed
`placement::holding::a_parent_that_is_held_sees_a_lost_child_in_time` failed in CI, before its fault: "waited 120s for parents to be held".

## Cause
The test's. Ten parents grow to 240 MB each on a home of 1 GB, and it waits until three are held there. On a core of its own, home is full in two seconds, and 16 runs of 16 got that far.
On a core that other labs use too, the parents grow slowly, so placement has time to send most to the host while they are small. With six labs on three cores, one run of 18 ended up with seven there, most of them
on its disk, and three at home, where they fit. Nobody is held at home then, and no promise is broken.

## Fix
Each parent calls `io_setup`, which pins it, so at least six must be held at home at any speed. The parents' work and sizes, the number that must be held, the fault and the 10 s are unchanged.

Apart from that, tests of placement now count as two tests each in `.config/nextest.toml`. Most have three or four busy nodes, so seventeen at a time shared their cores, and they are about which cores are idle.
That is an easier condition than before. The mended test does not depend on it.

## Test
The same. Repeating it then showed two bugs in roam: [woken-parents-fill-home](woken-parents-fill-home.md) and, by reading, [held-for-a-dead-host](held-for-a-dead-host.md).

## Cost
None.

## Second reading
The test is as strict as before, and now also forbids kills for memory. With pinned parents it no longer meets one that is ordered to move, for which `crates/sched/tests/moves.rs` has a test.
The change to `.config/nextest.toml` alters no test's limits or work. It does mean that CI sees placement on shared cores less often. The tests that need the whole machine still get it, since their entry comes first.
