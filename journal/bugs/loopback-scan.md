# A home could learn what listens on a host's loopback

## How it showed
By reading. Home names the address to which a runner sends pages, or from which it fetches a file, and is told why that has failed. An open port fails in another way than a closed one.

## Cause
The runner connected to any address.

## Fix
It refuses loopback and unspecified addresses, unless home's own link came from one.

## Test
`links::a_home_elsewhere_cannot...` in `crates/net`.

## Cost
None.

## What is left
Other addresses, and gossip, were [mended later](knock-elsewhere.md).

## Attacks
The test fails if the refusal is taken out. That the runner asks for the refusal was only read.
