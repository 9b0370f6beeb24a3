# A guest stayed with its host's busy owner while its home was busy too

## How it showed
With another program on each of the two nodes, a guest got under 1% of a core for as long as they ran.

## Cause
An evicted process went only where its job had been granted a core, and home had none to grant.

## Fix
[A starved guest comes home](starved-on-a-home.md) without a grant.

## Test
`tests/cases/starved-by-owner`, and `crates/sim/tests/overdue.rs`.

## Cost
It competes with home's other programs, as it would natively.
