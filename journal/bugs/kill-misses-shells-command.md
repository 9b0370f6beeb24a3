# `roam kill` leaves held scripts to run their commands

Found by a model testing the researcher's commands, at 93e5b235. 1505b09d and b1890f55 have it too. Still open; no fix has been tried.

## How it shows
A job starts bash scripts that have `trap 'rm -f scratch' EXIT` and then run a simulation. `roam kill` is given while they are held.
It succeeds, but 15 or 16 of the 16 scripts then start their simulations, which run to their ends. A SIGTERM or SIGHUP for the process group does the same.
Natively all end at once. That breaks U5, B6 and R2. With dash and `trap '...; exit 1' TERM` it did not show.

## Cause
It is the first cause of [ctrl-c-misses-shells-child](ctrl-c-misses-shells-child.md), whose cure is only for SIGINT and SIGQUIT (`is_for_group` in `catching_up.rs`).
With a trap on EXIT, bash handles SIGTERM. Catching up gives it the signal just before its fork, where bash only notes it, forks, and waits for a child that never had the signal.

## Test
`tests/cases/kill-misses-shells-command`, which is expected to fail. It failed 3 of 3 runs. It passes with `CONTROL=1`, which leaves roam out, and with `CONTROL=2`, which leaves the trap out.
