# An owner's memory kills a guest while the host's daemon is down

Found by a model testing the operator's tools. It broke P4, M2, P13.

## How it showed
With the host's daemon down, an owner took 800 MB of 1 GB at 50 MB a second. A guest of 300 MB ended with status 158. With a daemon it goes home.

## Cause
By reading: only the daemon measures the owner's memory, and it tells runners to page out through `Terms::must_page_out`
(`crates/sched/src/node/ledger.rs`). A runner whose daemon is away keeps its last terms for ever.

## Fix
A runner whose daemon has been away for 2 s looks at the free memory itself, and puts its guests on the disk when that is less than the reserve (`host/src/unattended.rs`). They come back when there is room, or a daemon.

## Cost
Twenty looks a second for each runner, while there is no daemon. It does not foresee as the daemon does, so an owner who fills the reserve faster than the disk writes can still get a guest killed.

## Test
`tests/cases/owner-without-daemon`.

`tests/cases/quick-owner-without-daemon` shows what is still open: an owner fills the host within those 2 s, at a pace that a daemon copes with.
