# A runner with a small part of the CPU never took up a call again

## How it showed
In the emulated cgroup v2 machine, three jobs of two users shared a host's one core. One of them stayed in its first `openat` for as long as it was watched.

## Cause
While another user's guests compute, a runner takes up no calls until it has earned the CPU time that it has used. But its chores count too: reports, the lease,
and the looks at memory, which are frequent on a full host. If those cost more than its part, it owed for ever. A real machine gets there when many jobs of one user have no core.

## Fix
A runner that still owes when it has earned twice the most that it can owe is let off, and gets 25 ms for calls (`host/src/session/pace.rs`).

## Test
`calls_are_taken_up_even_if_chores_cost_more_than_the_runners_part` in `crates/host`.

## Cost
Such a runner's calls can take a quarter of its part, on top of its chores.
