# A move or a pause inside `MAP_POPULATE` killed a large guest

Found by a model that read [the fix before](populated-map-kills.md).

## How it showed
A guest that is larger than its home took private copies of a file. It ended by SIGPWR when it was moved, or outgrew its host, during one.

## Cause
The runner gave up the copy at any step of a move, and then sent the process home for the call.

## Fix
A move waits until the copy is done. If the guest is paused for memory, it gives the mapping up, and makes the call again where it next runs.
To do that at every move was rejected: under `--shuffle 0` the call would never end.

## Test
`tests/cases/moved-in-populate` and `paused-in-populate`.

## Cost
A move begins later by the time of one copy.

## What is left
Under `--recover` a paused guest still goes home, since the log would have the call twice and its replay only once (`tests/cases/paused-in-populate-logged`).
