# The next holder of a name gets the command lines of the last

**Found by** a model testing the commands.

**How it showed.** n1 hosted a job and was revoked. Another machine joined as n1, and `roam jobs --cluster` there showed the command line of that job.

**Cause.** `jobs_for` in `crates/daemon/src/cluster_jobs.rs` looks for the name of the asker among the hosts of the job. It does not ask when that certificate was enrolled.

**Open.** [`heir-reads-commands`](../../tests/cases/heir-reads-commands) shows it.
