# `roam kill` cannot end a job from before a restart into another protocol

**Found by** a model testing the commands.

**How it showed.** After an upgrade from b1890f55 and a restart of the daemon, `roam kill 1` said "the keeper of job 1 has not answered; try again" at each try, and the job went on. `roam jobs` showed it running with no process and no CPU time.

**Cause.** `kill` in `crates/daemon/src/endings.rs` can only ask the keeper, and `serve_foreigner` in `upgrade.rs` tells a keeper of another protocol nothing.

**Open.** [`kill-after-upgrade`](../../tests/cases/kill-after-upgrade) shows it.
