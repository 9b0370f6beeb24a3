# An inherited signal kills a script's first command

**Found by** a model trying to break [the fix for held shells](ctrl-c-misses-shells-child.md), which brought it.

**How it showed.** Twelve held scripts run `trap : USR1; number=$(cat input)`, and their group gets SIGUSR1 0.8 s after their start. Each goes on with an empty number.
Likewise `mkdir` gives 138, and a worker that prints a line before it sets its handler dies of the group's SIGTERM. Natively, and at 1505b09d, all twelve are right. `--confine` changes nothing.

**Cause.** The first child of a process that catches up inherits the signal, and takes it before its first effect. Natively that child had ended, or had set its handler, long before the signal was sent.

**Open.** `tests/cases/inherited-signal-kills-helper` shows it, and is expected to fail.

Children that inherit only SIGINT and SIGQUIT leave the form with `trap : INT`: `tests/cases/ctrl-c-kills-helper`.
