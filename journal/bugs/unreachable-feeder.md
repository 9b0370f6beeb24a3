# Each chunk waited for a feeder that was out of reach

## How it showed
A model reviewing the code cut two hosts from each other. A guest then read 2.3 MB a second.

## Cause
Nobody remembered that a feeder had not answered. Home doubted it for 5 s, but still preferred it to itself, so each chunk waited out 3 s of silence.

## Fix
`PageTransport` has one list of the feeders whose last call timed out, for chunks and mapped files alike. A draw from one fails at once, and the feeder is called again in the background. It leaves the list when that call ends otherwise. The list needs no term, so there is no constant to tune.

## Test
`tests/cases/unreachable-feeder`, which fails at b1890f55.

## Cost
200 MB took 4 s beside the cut, and 1 s without. Each new feeder that is out of reach still costs its 3 s once. After the cut has healed, one more chunk comes from elsewhere.
