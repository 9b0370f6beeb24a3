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
