# A process that overflowed its stack never ended

## How it showed
Away, a thread with no room for its SIGSEGV handler hung for ever if the handler had `SA_NODEFER`, as Python's faulthandler has.

## Cause
The host's kernel could not push the frame, and raised a SIGSEGV. The runner reported that as an ordinary fault, and home started the handler again.
Home also kept the mask of a handler that had never begun.

## Fix
The runner tells home that a frame did not fit (`Request::NoRoomForFrame`), and the keeper does what Linux does. It puts the mask back and forces a SIGSEGV,
with the default action if that signal is blocked, is ignored or is the one that failed.

## Test
`tests/programs/regressions/overflow-hangs.c`, `overflowed-stack` and `frame-without-room`.

## Cost
A new request in the protocol.

## Attacks
A failed frame was crossed by a timer's signal, and by moves. Both withdrew the request, so the SIGSEGV never came and the signal stayed blocked.
That is mended: see [crossed-failed-frame](crossed-failed-frame.md).
The case `frame-without-room` fails without the fix.
