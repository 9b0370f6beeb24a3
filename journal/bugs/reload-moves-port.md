# Keepers called a host's old port

Found by a model testing the operator's tools.

## How it showed
After a reload with a new `port`, no guest could come home, and a shutdown lost them.

## Cause
A link kept the address with which it was made.

## Fix
Moves, images and rejoining use the address of the latest reservation or answer to a claim. Until there is one, pages [come home over the link](stopped-daemon-kills.md).

## Test
`tests/cases/reload-moves-port`, `pages-over-link`.

## Cost
None.

## What was rejected, and what is left
Other hosts are still given the old address as a source of files and input, for as long as the link lasts.
