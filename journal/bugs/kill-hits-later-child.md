# `roam kill` signals children that are born seconds later

Found by a model checking clients' records.

## How it showed
A launcher blocks SIGUSR1 and looks for it with `sigpending`. The command that it started a second after `roam kill --signal USR1` had returned died of that signal. After a plain `kill` it ran.

## Cause
`Broadcast::pass_on_to` (`home/src/record/broadcast.rs`) takes a fork to have crossed the signal if the parent still has that pending, for 10 s. A parent that blocks it has it pending for as long as it likes.

## Fix
If the forking thread blocks the pending signal, the child's fate waits until the parent takes it. The child then gets it if it ends the parent, or if the fork came within a quarter of a second of `roam kill`.
Never passing on a blocked signal would let the children of shells and `posix_spawn` escape, since those block it for each fork.

## Test
`tests/cases/kill-hits-later-child`.

## Cost, and what is left
Such a child runs until its parent has unblocked the signal.
