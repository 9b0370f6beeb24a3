# `roam events --follow` fails at each reload

Found by a model testing the operator's tools, at 1505b09d.

## How it shows
A reload of the daemon, as for a new setting or package, ends every follower with status 1: "the daemon stopped before it had answered". Whoever watches for losses that way hears of no more.

It breaks Q3 and M13.

## Cause
The command asks once. `roam wait` asks the next daemon again (`cli/src/control.rs`).

## Fix
The command asks the next daemon, and leaves out the losses that it has printed. It waits for as long as there is no daemon, as `roam wait` does. It cannot follow a daemon of another protocol.

## Test
`tests/cases/follower-ends-at-reload`. Before the fix it failed 3 of 3 runs, and passed with `CONTROL=1`.
