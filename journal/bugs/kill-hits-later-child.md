# `roam kill` signals children that are born seconds later

Found by a model checking clients' records.

## How it showed
A launcher blocks SIGUSR1 and looks for it with `sigpending`. The command that it started a second after `roam kill --signal USR1` had returned died of that signal. After a plain `kill` it ran.

## Cause
`Broadcast::pass_on_to` (`home/src/record/broadcast.rs`) takes a fork to have crossed the signal if the parent still has that pending, for 10 s. A parent that blocks it has it pending for as long as it likes.

## Not fixed
It is open. A fork that begins after the signal was sent should count only if the parent has blocked it just for that fork, as `posix_spawn` does.

## Test
`tests/cases/kill-hits-later-child`, which is expected to fail.
