# Users who fill a host get another user's guest killed

Found by a model that ran the tests on crowded cores.

## How it showed
`neighbours::users_who_fill_a_host_together_lose_only_their_own_guests` lost the steady guest in 2 of 42 runs, half a second after the daemon had woken. The kernel's log named the limit of all guests together, and no user's.

## Cause
The users' limits are meant to add up to less than that. But a limit falls no nearer than 32 MB to what is in use, and the others rose as if it had fallen all the way. The margin on that host is 14 MB.

## Fix
`users_limits` in `daemon/src/guests.rs` lowers first, and takes what could not be taken back out of the rises. No limit is cut below its grant.

## Test
The same test, which then passed 217 runs of 217 under the same load.
