# The loss of a holder ends a racing process's safety while a call stands

Found by a model trying to break the fix of [standing-call-unrewound](standing-call-unrewound.md), which leaves it.

**How it showed.** Under `--recover`, two threads raced and a third waited to open a named pipe. One of the image's two holders crashed. From then on `roam why` said that a loss may be final,
and the loss of the body some seconds later ended the process. It is rewound if the third thread calls `pause`.

**Cause.** An image that lacks a copy is replaced at once, though the other holder still has it. The new one has the standing call, and so no origin. Early images follow, 17 of them in 8 s, and none has one either.
A wait at a message queue takes the same path, but was not tried.

**Wrong guesses.** The first form of the case passed. Its job had one host, so the image was at home, and the node that crashed held nothing.
The second crashed the host as soon as the process was at risk. The last image was then so fresh that its replay matched.

**Open.** `tests/cases/standing-call-loses-holder` shows it. It passes at 1505b09d.
