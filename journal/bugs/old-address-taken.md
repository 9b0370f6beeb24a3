# A guest is lost if another machine gets its node's old address

**Found by** a model trying to break the fix that keeps links through a new address.

**How it showed.** A host, or home, got a new address, and a third machine got the old one at once. The guest ended with SIGPWR: "the link
to n1 broke". It went on if the third machine got an unused address.

**Cause.** By reading: the third machine resets the old connection before home has dialled anew, and without `--recover` a link does not
outlast an error (`outlasts_errors` in `net/src/resumable.rs`).

**Open.** `tests/cases/old-address-taken` shows it.
