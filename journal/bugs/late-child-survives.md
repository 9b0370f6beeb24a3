# A child is born after its threaded parent's kill, and runs on

**Found by** a model trying to break the fix.

**How it showed.** A threaded process of 300 MB kept forking at home. A process outside the job sent it SIGTERM, and then sent that to each member of its group. In the first round a child appeared after this, and ran on. So it did after a shell's `kill` and `pkill`. Natively, and before 911ed5d1, no child survived.

**Cause.** By reading: Linux gives up a fork in progress only for SIGKILL, which a traced process does not get inside the sender's call. The keeper used to pass the signal on to such a child. Now `is_killed_alone` spares it, even if it got its PID after the `kill` had returned.

**Open.** [`late-child-survives`](../../tests/cases/late-child-survives) shows it.
