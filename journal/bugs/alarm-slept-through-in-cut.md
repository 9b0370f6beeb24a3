# Some waits sleep through a signal that comes during a cut

Found by a model testing [the cure for overtaken waits](signal-slips-before-poll.md). 1505b09d has it too, also for a plain `poll`. Still open.

## How it shows
A guest sets an alarm, and enters a wait a second before that is due, while its link is out for 3 s. When the link is back the handler runs, and the wait goes on for ever.
Natively, and away without the cut, the alarm ends each of these:

| wait | why it is left out |
|---|---|
| `sigsuspend`, and `ppoll`, `pselect` or `epoll_pwait` with a mask | `has_own_use` does not ask whether that mask lets the signal in |
| `mq_receive`, `mq_send`, `splice`, `tee`, `preadv2` | `is_ended_by_handler` does not list them |
| `recv` or `accept` with `SO_RCVTIMEO`, under `SA_RESTART` | it takes them to be restarted, which with a timeout they are not |
| `sleep` under a repeating timer | `is_left_to_timer` relies on the next tick, however far off that is |

A `sigwaitinfo` for a signal that is not blocked misses it in the same way. [Outputs](signal-slips-before-write.md) were known.

## Cause
The signal reaches the deputy before the call, which is withdrawn and made afresh after the handler. Linux allows that order, but only within a few instructions of the call. A cut makes it seconds.

## Test
`tests/cases/alarm-slept-through-in-cut`, which is expected to fail. With `NO_CUT=1` it passes.
