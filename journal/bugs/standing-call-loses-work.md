# A crash costs all the work since a standing call began

Found by a model trying to break the fix of [standing-call-unrewound](standing-call-unrewound.md), whose cost it is.

**How it showed.** With `image_seconds = 4`, two threads raced while a third waited to open a named pipe. The body was killed after 12 s of computing, and the process kept under 1 s of that.
It kept 9 s if the third thread polled for a file, and all 12 s with no kill. A loss is promised to cost at most `image_seconds`.

**Cause.** `consider_image` takes no regular image during such a wait, since the process could not be rewound to it. A wait at a message queue takes the same path, but was not tried.

**Wrong guess.** The case first counted rounds of `burn_cpu(MS)` as milliseconds. A round takes far longer, so it failed with no kill too. It now adds up the threads' CPU clocks, without their jump at a recovery.

**Open.** `tests/cases/standing-call-loses-work` shows it. It fails at 1505b09d too, which refused such an image.
