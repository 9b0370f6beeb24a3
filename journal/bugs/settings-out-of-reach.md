# A dangling link to the settings counts as no settings

Found by a model testing the operator's tools. It broke S25, S26, M16.

## How it showed
The daemon started while the link's target was missing. Once that was back, saying `root_jobs = false` and `hosts = ["n1"]`, root's job ran and
another job went to n2.

## Cause
`Settings::merged` in `crates/daemon/src/settings.rs` takes `NotFound` for an empty file, also if the name exists as a link. The defaults allow root's
jobs and every host, and confine nothing.

## Fix
A dangling link is an error. Its status is not that of a wrong setting, so systemd tries again until the share is there.

## Cost
The node is down meanwhile.

## Test
`tests/cases/settings-out-of-reach`.
