# A replay differed in a thread's exit

## How it showed
A model following up leads killed the bodies of a program that creates and joins threads. One recovery in six failed "in a call of exit".

## Cause
The hash of a call without a row of arguments in the table covered all six registers. `exit` uses one, and the others hold what the thread's last `free` left there.

## Fix
`Packet::essence` leaves out the unused registers of `exit`, `exit_group`, `munmap`, `shmdt` and the plain `futex` operations too.

## Test
`tests/cases/joined-threads-unrecovered`.

## Cost
None.
