# A blocked write comes up short if another thread closes its descriptor

This is open.

## How it shows
A thread is blocked in a write of 12 MB to a pipe, and another closes the descriptor. Linux finishes the write, since the call holds the file. Under roam it returns a short count if the process
then moves, or if the write is [cut to save home's memory](bug-blocked-writes-fill-home.md). By reading, the rest would go to another pipe or socket that has got the same number.

## Cause
An interrupted call is made again, and so looks the number up again. By then the kernel has let go of the file.

## Ways to a fix
None of these has been built.

| way | what is wrong with it |
|---|---|
| Have the `close` wait for the write | Programs close a descriptor in order to cancel a write, and would hang |
| Keep a duplicate in the deputy | It would show in `/proc/PID/fd`, take a number and be inherited. A move would have to make it before the `close`, which is not seen at home |
| Cut no writes of threaded processes | Their blocked writes would fill home again, which is far more common. Moves would be as before |
| Have the `close` wait until the write has been sent again in full, and keep the process where it is until that ends | This looks right for cut writes. For moves, each `close` of a threaded process at home would need a stop |

## Test
`tests/cases/closed-in-write`, which is expected to fail.
