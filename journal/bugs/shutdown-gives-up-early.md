# A shutdown gives up a large guest sooner than it did

Found by a model trying to break the fix.

## How it showed
A guest of 500 MB was too large for its home, whose daemon was down for 25 s. Another host had room. `roam drain --shutdown` gave up after 20 s, and the guest was lost.
The same came of a home that was paused for 25 s. The last release waits, and saves the guest both times.

## Cause
`vacate` in `crates/daemon/src/draining.rs` waited 20 s and a second for each 12 MB. Now it waits 20 s from the last sign of a move, and no move can begin meanwhile.

## Fix
The earlier wait is the least again. Signs of moves only lengthen it.

## Test
`tests/cases/shutdown-gives-up-early`.

## Cost
A shutdown whose guests cannot leave takes a second more for each 12 MB, as in the last release.

## What is left
A guest that does not fit at home is still lost if home's daemon stays down for longer than that.
