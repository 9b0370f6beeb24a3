# A waiting thread stops all later images

Found by a model trying to break the fix.

## How it showed
With `image_seconds = 1`, a guest reads an input and computes for 8 s, while a second thread waits to open a named pipe. The input is then rewritten and the host crashes. The process ends by SIGPWR, in 2 runs of 2. It is recovered if that thread is in `pause`, and at b1890f55 in either case (2 of 2).

## Cause
By reading: since 35176317 `check_waits_for` takes `Cause::Image` for optional, so every image is refused for as long as the wait lasts. `conclude` drops that refusal without an event. A replay thus begins at the departure, however many hours ago, and the log is never cut.

## Fix
The keeper [stands in at the pipe](evacuated-in-fifo-open.md) during the image. `tests/cases/waiting-thread-gets-no-image` shows it.

## What is left
At a message queue and in a confined job the refusal stays, since a reported loss after a crash is a lesser bug than a silent one with no fault (`tests/cases/queue-waiter-gets-no-image`). `roam why` names the wait (`tests/cases/why-names-wait`).

The exact fix is to leave the deputy's thread in its call during the freeze, and to give its result to the call that the body repeats. That changes how calls are withdrawn and logged, and was not tried.
