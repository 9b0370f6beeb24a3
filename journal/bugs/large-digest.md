# A starved runner took a large call's digest without renewing its lease

Found by reading ([journal](../cause-large-calls-copied-whole.md)).

## How it showed
It did not. `silent-runner` with `--recover` lost nothing at 1.5% of a core, in one run. By estimate the digest of its 250 MB takes about 5 s there, so a slower CPU would pass the 7 s.

## Cause
The data was copied in pieces, but hashed in one go on the thread that keeps the lease, in the first run and in a replay.

## Fix
Another thread takes the digest of any call that is copied in pieces.

## Test
`tests/cases/large-digest` goes by which thread uses the CPU time, so that it does not depend on the machine's speed.

## Cost
Two changes of thread for each call of more than 2 MB under `--recover`.
