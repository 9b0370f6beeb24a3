# An inherited signal kills a script's first command

**Found by** a model trying to break [the fix for held shells](ctrl-c-misses-shells-child.md), which brought it.

**How it showed.** Twelve held scripts run `trap : USR1; number=$(cat input)`, and their group gets SIGUSR1 0.8 s after their start. Each goes on with an empty number.
Likewise `mkdir` gives 138, and a worker that prints a line before it sets its handler dies of the group's SIGTERM. Natively, and at 1505b09d, all twelve are right. `--confine` changes nothing.

**Cause.** The first child of a process that catches up inherits the signal, and takes it before its first effect. Natively that child had ended, or had set its handler, long before the signal was sent.

**Fix.** Only SIGINT and SIGQUIT are inherited, by which a user means to end the commands too. Any other comes before the fork, as it did. [The SIGTERM of `roam kill`](kill-misses-shells-command.md) was later inherited again, but spares a short helper.

**Test.** `tests/cases/inherited-signal-kills-helper`.

**Open.** A script that traps SIGINT can still lose its first command to it (`tests/cases/ctrl-c-kills-helper`). That is rarer than a Ctrl-C that misses every command, so the first fix stays.
