# A transcript of `random_threads` differed once at home

Found by CI, in `random_calls::of_threads_leave_the_native_transcript_at_home`. The line that differed was cut from its output.

## What is known
The test took 15.8 s, where it passes in 16.3. So both runs probably ended, and one had a note that the other lacked.

## What was tried
On crowded cores the test passed 133 times. Against one stored transcript, 375 more native runs and 313 under roam showed no difference.

A guess, not shown: a socket's timeout counts ticks, which can lag in a virtual machine, so even the native run can note "early". The test is unchanged.

## State
Open. `make test` now prints no backtraces, so that a short excerpt of its output has the messages.
