# Settings that cannot be meant pass the check

Found by a model testing the operator's tools. It broke M4, P18, T5.

## How it showed
`reserve = 3` reserved three bytes, and `memory = 4` left a node up with no memory for guests. `hosts = ["N1"]`, `groups = ["lab=n0 n1, n2"]` and
`groups = ["lab=n2", "lab=n1"]` each shut n1 out. The check called all five good.

## Cause
`Size` in `crates/daemon/src/written.rs` takes any bare number as bytes. `check_trust` in `settings.rs` does not hold names to enrolment's
`check_name`, and asks only that any one member of a group is a name. `Settings::group` takes the first entry.

## Fix
All five are refused. Larger sizes without a unit are still bytes, and `reserve = 0` still works. Uniting two groups of one name was rejected, since an upgrade would then have widened a list of trusted hosts.

## Cost
A daemon with such a line does not start until it is corrected.

## Test
`tests/cases/settings-misread`.
