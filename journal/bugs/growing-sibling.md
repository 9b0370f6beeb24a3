# A held program did not act on SIGTERM while another of its threads was growing

## How it showed
A threaded program was held on a full home. Its first thread needed 30 ms to save its work after a SIGTERM, and the program did not end until there was room. At `a224000` it had ended at once.

## Cause
The fix for [slow-ctrl-c](slow-ctrl-c.md) let all threads run for 2 MB after a request to end. A thread that is growing takes that in 2 ms, and then all were held again. Before, the thread that took the signal had run alone for up to 0.2 s.

## Fix
On a full home, that thread has a head start of 0.5 s, or of 2 MB (`Runners::Recipient` in `home/src/process/stops/wakes.rs`). Then all run for another 2 MB.

## Test
`tests/cases/growing-sibling`. It also passed its one run with cgroup v2, in an emulated machine.

## Cost
If it is another thread that acts on the request, or that has a lock which the first one needs, the program acts up to 0.5 s later. Each of three requests can add 4 MB to a threaded process, and no longer 2 MB.

## What is left
A program that needs more than 0.5 s to end, and whose other threads go on growing, is held again.
