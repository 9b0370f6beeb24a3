# `roam kill` leaves held scripts to run their commands

Found by a model testing the researcher's commands, at 93e5b235. 1505b09d and b1890f55 have it too.

## How it shows
A job starts bash scripts that have `trap 'rm -f scratch' EXIT` and then run a simulation. `roam kill` is given while they are held.
It succeeds, but 15 or 16 of the 16 scripts then start their simulations, which run to their ends. A SIGTERM or SIGHUP for the process group does the same.
Natively all end at once. That breaks U5, B6 and R2. With dash and `trap '...; exit 1' TERM` it did not show.

## Cause
It is the first cause of [ctrl-c-misses-shells-child](ctrl-c-misses-shells-child.md), whose cure is only for SIGINT and SIGQUIT (`is_for_group` in `catching_up.rs`).
With a trap on EXIT, bash handles SIGTERM. Catching up gives it the signal just before its fork, where bash only notes it, forks, and waits for a child that never had the signal.

## Fix
The SIGTERM of `roam kill` is inherited too. So at first was any SIGTERM or SIGHUP for a group, but that [killed helpers](sigterm-kills-helper.md). Unlike a key it does not come before the heir's first effect, so a short helper
[still ends by itself](inherited-signal-kills-helper.md). The cost: a script that traps SIGTERM and goes on can lose a first command that computes for over 10 ms or waits.

With that alone, 5 to 14 commands were left in some runs. An heir got what was left of its parent's turn by the clock, which on a busy home is nothing. It then took the signal
before its exec, where bash's handler drops it. It now gets the CPU time that its parent has not used.

One command was still missed in 2 of 108 runs, with eight labs on four cores. Both logs showed a shell whose turn had ended with most of its CPU time left, because a look had found it in the state `D`.
That now counts as a delay too, for up to 0.2 s. A first version had no such limit, and [let hung processes keep the line waiting](ctrl-c-behind-hung-siblings.md).

## What is left
A SIGTERM or SIGHUP for a group misses the commands as before. While it was inherited, a test of it still missed one command in 1 of 44 runs, probably for that reason; that form went with the fix.

After `roam kill`, one command of 16 was left in 1 of 12 runs. Its shell had just been let go, and the signal met the child between its fork and its exec. Native runs have that race too, for
microseconds; tracing stretches it to milliseconds.

## Test
The first form of `tests/cases/ctrl-c-misses-shells-child` has shells that are all held. What is left shows in `tests/cases/kill-misses-shells-command`, which is expected to fail. It passes with `CONTROL=1`, which leaves roam out, and with `CONTROL=2`, which leaves the trap out.
