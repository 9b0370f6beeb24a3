# A process ran on after its parent had seen it stop

## How it showed
After `waitpid` had reported the stop, a process that was away still read the clock, for one trip to its host.

## Cause
The deputy took the signal first, and the host was told afterwards.

## Fix
The keeper stops the body's threads, and waits for the host to confirm that (`Order::Ping`) before it lets the deputy take the signal. If the signal
then stops nothing, they go on. A SIGSTOP that meets the deputy in the middle of a script or of other signals is still taken at once.

## Test
`tests/cases/stop-seen-early`.

## Cost
A stop takes a round trip longer, and up to the lease's 5 s if the host is silent. The protocol has a new order and its answer.

## Attacks
A process with four threads and 64 MB was stopped about 600 times by SIGSTOP and SIGTSTP, mixed with handled signals and early SIGCONTs: away, shuffled and with `--recover`.
Every thread always went on, and no stop took more than 50 ms. A process that was stopped in a short cut, or in one that led to its recovery, went on after SIGCONT. A stop during a replay was only read.
