# A cut during `roam join` spends the token and the name

**Found by** a model testing the commands.

**How it showed.** The link was cut after the application had arrived. `roam join` said to try again, and the second try said that the token had been used already, by the very name that it asked for.

**Cause.** `redeem` in `crates/net/src/enrolment/invitations.rs` spends the token and records the name before it answers. `apply` in `joining.rs` forgets its key on a failure, so no second try can be known for the same.

**Open.** [`join-loses-answer`](../../tests/cases/join-loses-answer) shows it.
