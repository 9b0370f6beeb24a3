# A replay gives up while the holders of its image have no daemons

**Found by** a model checking a record against the promises.

**How it showed.** Under `--recover` the daemons of n2 and n3 were restarted with a mistake in the settings, and n1 crashed. After 54 s its guest ended: "on n0: restoring its image: fetching from n2: host unreachable". Both runners still had the image and their links.

**Cause.** `Holder::is_in_reach` goes by the job's link, which outlives the daemon. A fetch needs a new connection, which only the daemon hands to the runner. So `await_image` does not wait, and `try_elsewhere` counts each failed fetch against the node of the replay, until home's seventh is final.

**State.** Open. `tests/cases/holders-without-daemon` shows it, and passes with `CONTROL=1`.
