# A reload brings guests back from the disk on a closed node

Found by a model testing the operator's tools. It broke M2, L16, R6.

## How it showed
A guest of 400 MB had gone to the disk on a node outside its hours. After a reload it took its memory back, and computed again.

## Cause
`owner_present_for` in `crates/sched/src/node/ledger.rs` starts from zero in each daemon, so the new terms have no `must_page_out` for 40 s.

## Fix
While the node is closed the state folder has an empty file, whose age the next daemon takes over before it serves a runner. If the disk refuses that file, the 40 s start anew as before.

## Test
`tests/cases/reload-wakes-guests`.
