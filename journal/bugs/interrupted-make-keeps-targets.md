# An interrupted make keeps unfinished targets

Found by a model testing real programs, at 93e5b235. 1505b09d and b1890f55 have it too.

## How it shows
`make -j30` runs a C program that opens its target and computes. After Ctrl-C, make deletes the targets that were begun, and natively none is left.
Under roam, 23 of the 30 are there afterwards, each with its first line only. The next `make` finds them up to date and succeeds. That breaks B13 and R2.

| also seen | files left of 30 |
|---|---|
| SIGTERM or SIGHUP for the group, or `roam kill` | 22 or 23 |
| ninja, after SIGTERM | 16 |
| scripts with `trap 'rm -f output' EXIT`, after SIGTERM | 21 |
| make under `--max-cores 2`, with the signal 4 s after the workers' birth | 14 |

It takes workers that have been held since their birth and have had no turn. With `program >$@` it did not show, since the shell opens the file before the hold.

## Cause
A held process [catches up](signal-kills-held.md) before it takes a fatal signal, and may have effects meanwhile. make gets the signal at once, finds no target to delete,
and does not look again when the worker has died. So the worker's `open` comes after both the signal and the cleaning up, an order that no native run has.
It is the cause of `held-writes-after-signal`, which showed only some late writes.

## Fix
Each process shares with its descendants when it last handled SIGINT, SIGQUIT, SIGTERM or SIGHUP (`home/src/record/lineage.rs`). One that is catching up for such a signal, and would die of it, takes it
before it makes a file, if one of its eight nearest forebears has done so since. That is the order of a native worker that was slow to start.

| option | verdict |
|---|---|
| the handler waits for its children to catch up | misses a `make` that passes the signal on itself, and needs a limit after which the bug is back |
| the signal comes before any new file | workers that open a log before they set their handler would die whenever they are held |
| the same, once any process has handled it | the first such worker to survive would kill the rest |

**Cost.** Such a worker does die, with nothing done, if its parent handles the signal too.

**Not covered.** A worker that handles the signal, as Python and dash do SIGINT ([why](ctrl-c-misses-redirected-command.md)): `tests/cases/handler-keeps-target` is expected to fail. A parent that takes the signal by `sigwait` or a signalfd, or that cleans up because another child has died. A late `mkdir` or `rename`.

## Test
`tests/cases/interrupted-make-keeps-targets`. It failed 3 of 3 runs before the fix, and passed 3 of 3 with `CONTROL=1`, which leaves roam out.
With workers in Perl only two or three targets were left, as make's handler is over before most of those have started.
