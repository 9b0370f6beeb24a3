# A job's `ended` changed when the daemon restarted

Found by a model comparing records across a restart.

## How it showed
1799481396.7474027 became 1799481396.747403.

## Cause
`serde_json` reads a fraction inexactly by default.

## Fix
Its feature `float_roundtrip`.

## Test
`administration::stored`, which had allowed for that and now demands equality.

## Cost
Fractions are parsed more slowly.
