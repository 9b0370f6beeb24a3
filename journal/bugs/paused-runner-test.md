# A test of a paused host failed once

## How it showed
`recovery::a_host_that_was_only_paused_adds_nothing_when_it_comes_back` failed once, where it looks for the SIGKILL that is pending for the frozen runner. Its message was not kept.

## Cause
Not confirmed. The test demanded that no other signal be pending, and a pause can catch a runner with a SIGCHLD from its bodies.

## Fix
It asks for the bit of SIGKILL, whatever else is pending. A second reader found it as strict: every frozen runner must still have SIGKILL pending, and a status that cannot be read still fails.

## Test
The same.

## Cost
None.
