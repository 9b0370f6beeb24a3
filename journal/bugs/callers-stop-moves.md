# Home was called saturated while its keeper was nearly idle

## How it showed
Four processes that waited for the network kept a hundred others from an idle node. The keeper used 17% of a core.

## Cause
Home counted as saturated whenever most guests had less than an eighth of their speed, whatever they were waiting for. `roam why` also gave that reason for any process that was only expected to be slower away.

## Fix
The keeper must also be measured to be busy: 0.8 of a core, or 0.25 on a home that has no core left for the job (`crates/sched/src/job/saturation.rs`). `roam why` names the exemption only then.

## Test
`tests/cases/callers-stop-moves`, and `crates/sim/tests/overdue.rs`. That and `crates/sched/tests/moves.rs` also have a home that really is saturated.

## Cost
More callers leave a home whose calls wait for a slow disk or network.
