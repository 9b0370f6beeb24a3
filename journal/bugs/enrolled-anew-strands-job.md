# A running job cannot spread once its home is enrolled anew

Found by a model testing the operator's tools. It broke B12, M10.

## How it showed
The job's work waited 35 s beside an idle node, and each try to link was refused in the handshake. `roam why --job` said that this usually passes.

## Cause
The keeper loads its identity once. `Identity::tls` in `crates/net/src/identity.rs` reads it again only when a certificate with a lifetime is due.

## Fix
A keeper looks for a new certificate whenever its daemon gives it the charter. It takes up one of the same name and cluster. A job whose home has changed either still finishes at home.

## Test
`tests/cases/enrolled-anew-strands-job`.
