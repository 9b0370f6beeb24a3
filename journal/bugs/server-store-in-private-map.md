# A private mapping missed bytes that a FUSE daemon had pushed

**Found by** a model reading the code.

**Cause.** `FUSE_NOTIFY_STORE` [leaves no trace](../cause-stores-by-fuse-daemons.md) but the bytes.

**Fix.** Mapped data of up to 256 KB is read from home's cache and compared with the copy before each reply to a call, unless its daemon is known never to store.

**Cost.** That reading. The keeper has the file open while it is mapped, and one reply waits a second if the daemon hangs.

**Test.** `tests/cases/server-store-in-small-map`. At first the file stayed open for as long as a log named it, which `unmapped-on-server` now tests.

**Open.** Larger files and libraries (`server-store-in-private-map`), and a daemon that takes a trusted name, which nothing can tell from the real one.
We kept at home every process that maps data from an unknown daemon. The case passed, but `private-mount-proxy` and `impossible-return` failed: such jobs no longer spread at all. That is the worse bug, so it was undone.
