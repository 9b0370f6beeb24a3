# A former folder of state revives a drain

Found by a model trying to break 38bdac26. It is at 1505b09d too.

## How it shows
A node is drained, reloaded with another `state`, undrained, and reloaded with the first `state`. It is drained again.
The other way round, a *restart* that changes `state` still [ends a drain](moved-state-undrains.md), since the new daemon does not know the old folder.

## Cause
`State::pass_drain_to` makes the mark in the new folder, but never removes one there, nor the old folder's.

## Fix
The reload also removes a mark from the new folder. It goes ahead if that fails, since a hung disk is a reason to change `state`.

## Test
`tests/cases/former-state-drains`. Before the fix it failed 3 of 3 runs, and passed with `CONTROL=1`.
