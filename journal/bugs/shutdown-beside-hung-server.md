# A shutdown lost a guest that waited for a stalled file server

Found by a model testing routine operations.

## How it showed
`roam drain --shutdown` gave up after 20 s of its five minutes, though home was in reach and had room.

## Cause
A move begins only when the deputy is out of its call, and home asked the host to wait only for moves that had begun.

## Fix
Home also asks while one of the evacuation's orders has been unanswered for half a second.

## Test
`tests/cases/shutdown-beside-hung-server`.

## Cost
Such a guest can delay a shutdown for the whole five minutes. If the server stalls for longer, it is still lost: to move it would take carrying a call that is under way from one body to the next. `shutdown-beside-dead-server` shows that, and is expected to fail.
