# `roam join` succeeds on a revoked machine, which stays out

**Found by** a model testing the commands.

**How it showed.** After `roam revoke n1`, `roam join` with a new token on n1 printed "n1 is in this cluster already" and exited 0. n1 stayed shut out. It says the same when the certificate has expired too. A script that enrols many machines would report success.

**Cause.** `has_joined` in `crates/net/src/enrolment/joining.rs` compares only the name and the cluster. It neither looks at the expiry nor asks the first machine.

**Open.** [`revoked-joins-in-vain`](../../tests/cases/revoked-joins-in-vain) shows it.
