# A guest that grows on a host without a daemon is sent home and killed

**Found by** a model checking a record against the promises.

**How it showed.** A guest grew to 800 MB on a host of 2 GB whose daemon was stopped. At once it was moved to its home of 600 MB, as "its node was short of memory", and there the kernel killed it. Without `--on` it was held at home first, and killed all the same.

**Cause.** The runner pauses a body at its grant and asks the daemon for more (`crates/host/src/growth.rs`). No answer counts as no room, so home takes the process back while it still fits. It cannot leave again until the daemon is back, and does not wait for that.

**State.** Open. `tests/cases/growth-without-daemon` shows it, and passes with `CONTROL=1`.
