# A child is born after its threaded parent's kill, and runs on

**Found by** a model trying to break the fix.

**How it showed.** A threaded process of 300 MB kept forking at home. A process outside the job sent it SIGTERM, and then sent that to each member of its group. In the first round a child appeared after this, and ran on. So it did after a shell's `kill` and `pkill`. Natively, and before 911ed5d1, no child survived.

**Cause.** By reading: Linux gives up a fork in progress only for SIGKILL, which a traced process does not get inside the sender's call. The keeper used to pass the signal on to such a child. Now `is_killed_alone` spares it, even if it got its PID after the `kill` had returned.

**Fix.** The child is spared only where nobody can tell that it was late (`sendings::may_leave_child`): the signal is the kernel's, the victim's own, or that of a `kill` inside the job, which the keeper holds until the victim has ended.
For any other sender the child gets the signal before it runs, as it did before 911ed5d1.

**Cost.** For those senders [the older bug](parents-signal-kills-child.md) is back: a subreaper sees that child die of its parent's signal. That is milder than a child that runs on.

**Not built.** The exact fix would undo the birth, but that needs a parent to reap the child, and the parent may be dead already. A SIGKILL inside the sender's call would fail the fork, but give the parent the wrong status.

**Test.** `tests/cases/late-child-survives`.

What is still open shows in `tests/programs/regressions/queued-signal-kills-child.c`, which is expected to fail.
