# A clock at 1970 cut its node off

Found by a model testing the code's assumptions.

## How it showed
Every link failed with "certificate not valid yet".

## Cause
Certificates have rcgen's default start, 1975.

## Fix
They are judged by a time that is never earlier than that (`net/src/identity.rs`). An earlier start would have helped only new certificates.

## Test
`tests/cases/slow/clock-at-1970`. The fix costs nothing.
