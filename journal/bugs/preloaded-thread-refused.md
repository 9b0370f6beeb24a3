# A preloaded library's thread had every job refused

Found by a model testing the clients.

## How it showed
With jemalloc's background thread, `roam run` said falsely that the process had privileges.

## Cause
The keeper wants one thread, since `no_new_privs` is each thread's own.

## Fix
`roam run` starts again without `$LD_PRELOAD`, and gives that to the command. Any other thread is refused with the true reason.

## Test
`tests/cases/preloaded-thread-refused`.

## Cost
One more `exec`, only then.

## What was rejected, and what is left
Checking the flag of each thread was rejected: the list can change during the look, and confinement needs a single thread anyway. A thread from `/etc/ld.so.preload` is still refused.
