# A shutdown loses the guests of a host that has no daemon

**Found by** a model checking a record against the promises.

**How it showed.** A restart with a mistake in the settings left n1 without a daemon, and its guest went on. `roam drain --shutdown` then failed at once with "no daemon answers". The guest ended by SIGPWR, though its home was in reach and had room.

**Cause.** Only the daemon tells runners of a shutdown (`Terms::is_shutting_down`), and `vacate` in `crates/cli/src/control.rs` gives up if its first connection fails. Under systemd the drain is the `ExecStop` of the daemon's own unit, so for a stopped unit it would not be run at all.

**Fix.** The command itself tells the runners, each of which has a socket for that (`net/src/local/last_call.rs`), and it does the waiting (`cli/src/shutdown.rs`). The daemon only closes the node. The drain has its own unit, `roam-shutdown.service`, which stays active when the daemon stops. The five minutes now count from the latest departure, since five guests of 800 MB take longer than that at 100 Mbit/s.

**Cost.** A shutdown can take over five minutes while guests keep leaving. The new unit has not been through `make check-package`.

**Test.** `tests/cases/shutdown-without-host-daemon`.
