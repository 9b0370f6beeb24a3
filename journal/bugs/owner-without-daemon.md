# An owner's memory kills a guest while the host's daemon is down

Found by a model testing the operator's tools. Still open. It breaks P4, M2, P13.

## How it showed
With the host's daemon down, an owner took 800 MB of 1 GB at 50 MB a second. A guest of 300 MB ended with status 158. With a daemon it goes home.

## Cause
By reading: only the daemon measures the owner's memory, and it tells runners to page out through `Terms::must_page_out`
(`crates/sched/src/node/ledger.rs`). A runner whose daemon is away keeps its last terms for ever.

## Test
`tests/cases/owner-without-daemon`, which is expected to fail. It passes with `CONTROL=1`.
