# No guest could come home from a host without its daemon

Found by a model testing the operator's tools.

## How it showed
A guest with a call that works only at home stood still, and ended by SIGPWR after five minutes.

## Cause
Pages need a new connection, which only the daemon accepts.

## Fix
If that cannot be made, home asks for the pages over the job's link, eight pieces of 64 KiB ahead (`net/src/pages/detour.rs`).

## Test
`tests/cases/stopped-daemon-kills`, `pages-over-link`.

## Cost
Meanwhile that link's calls can wait behind 512 KiB. A daemon that is paused costs each round of the move 8 s first.

## What was rejected, and what is left
A port of the runner's own would meet firewalls, and a runner that dialled home would depend on home's daemon instead.
