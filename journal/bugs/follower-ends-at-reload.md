# `roam events --follow` fails at each reload

Found by a model testing the operator's tools, at 1505b09d. Still open; no fix has been tried.

## How it shows
A reload of the daemon, as for a new setting or package, ends every follower with status 1: "the daemon stopped before it had answered". Whoever watches for losses that way hears of no more.

It breaks Q3 and M13.

## Cause
The command asks once. `roam wait` asks the next daemon again (`cli/src/control.rs`).

## Test
`tests/cases/follower-ends-at-reload`, which is expected to fail. It failed 3 of 3 runs, and passes with `CONTROL=1`.
