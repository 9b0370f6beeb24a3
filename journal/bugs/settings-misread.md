# Settings that cannot be meant pass the check

Found by a model testing the operator's tools. Still open. It breaks M4, P18, T5.

## How it showed
`reserve = 3` reserved three bytes, and `memory = 4` left a node up with no memory for guests. `hosts = ["N1"]`, `groups = ["lab=n0 n1, n2"]` and
`groups = ["lab=n2", "lab=n1"]` each shut n1 out. The check called all five good.

## Cause
`Size` in `crates/daemon/src/written.rs` takes any bare number as bytes. `check_trust` in `settings.rs` does not hold names to enrolment's
`check_name`, and asks only that any one member of a group is a name. `Settings::group` takes the first entry.

## Test
`tests/cases/settings-misread`, which is expected to fail. It passes with `CONTROL=1`.
