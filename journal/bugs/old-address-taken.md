# A guest is lost if another machine gets its node's old address

**Found by** a model trying to break the fix that keeps links through a new address.

**How it showed.** A host, or home, got a new address, and a third machine got the old one at once. The guest ended with SIGPWR: "the link
to n1 broke". It went on if the third machine got an unused address.

**Cause.** By reading: the third machine resets the old connection before home has dialled anew, and without `--recover` a link does not
outlast an error (`outlasts_errors` in `net/src/resumable.rs`).

**Fix.** Every link outlasts a reset. Home dials again for as long as the lease lasts, and after each refusal asks the host's daemon where it is. That question also lets a node whose runner is gone start another, which ends the link.

**Cost.** If a keeper's death resets its link, the bodies compute for up to 5 s more, to no effect.

**Test.** `tests/cases/old-address-taken`.
