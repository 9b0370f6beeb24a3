# A running job cannot spread once its home is enrolled anew

Found by a model testing the operator's tools. Still open. It breaks B12, M10.

## How it showed
The job's work waited 35 s beside an idle node, and each try to link was refused in the handshake. `roam why --job` said that this usually passes.

## Cause
The keeper loads its identity once. `Identity::tls` in `crates/net/src/identity.rs` reads it again only when a certificate with a lifetime is due.

## Test
`tests/cases/enrolled-anew-strands-job`, which is expected to fail. It passes with `CONTROL=1`.
