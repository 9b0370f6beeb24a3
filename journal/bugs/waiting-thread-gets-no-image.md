# A waiting thread stops all later images

Found by a model trying to break the fix.

## How it showed
With `image_seconds = 1`, a guest reads an input and computes for 8 s, while a second thread waits to open a named pipe. The input is then rewritten and the host crashes. The process ends by SIGPWR, in 2 runs of 2. It is recovered if that thread is in `pause`, and at b1890f55 in either case (2 of 2).

## Cause
By reading: since 35176317 `check_waits_for` takes `Cause::Image` for optional, so every image is refused for as long as the wait lasts. `conclude` drops that refusal without an event. A replay thus begins at the departure, however many hours ago, and the log is never cut.

## An attempt that was undone
The keeper [stood in at the pipe](evacuated-in-fifo-open.md), and the case passed. A model trying to break that then lost bytes in four ways. So the stand-in serves only moves that cannot be refused.

## Fix
The deputy's thread [stays in its call](../standing-calls.md) while the image is taken, and a replay from that image awaits the reply. Such an image cannot be rewound to.
The clause of `roam why` for a refused image has gone, and so has its test.

## Test
`tests/cases/waiting-thread-gets-no-image`.
