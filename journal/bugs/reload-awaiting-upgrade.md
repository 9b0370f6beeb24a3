# A reload changed nothing while an upgrade was awaited

Found by a model testing the operator's tools.

## How it showed
On a node that waited for its jobs to end before it switched protocol, a reload with `hosts` and `root_jobs = false` succeeded. Root's jobs still ran, and new ones went to other hosts.

## Cause
Settings are taken up only by an `exec` of the installed program, and that was put off. The unit's reload ended with a signal, which gets no answer.

## Fix
If the settings have changed, the daemon executes its own program again, and goes on waiting (`daemon/src/upgrade.rs`). Changing them in place would have been a second way to apply each setting.

The running program may reject a setting that the installed one knows, or be too old to do this. So the unit's reload ends with `roam confirm-reload`, which fails unless the daemon's socket is younger than the settings. That also covers a reload that only the daemon's own check refuses.
It is a step of its own because a failure of `roam daemon --check` would keep the package's SIGHUP from being sent.

## Tests
`tests/cases/reload-awaiting-upgrade`, and `administration::upgrade::a_reload_that_awaits...`, which runs the unit's commands.

## Cost
A reload that fails in this way takes 20 s. After a bare SIGHUP only the log tells, and a daemon of an earlier version does not log it.
