# A thread ran on before the handlers of signals that it had unblocked

## How it showed
Once in [a long run of random programs](../long-checks.md) under `--shuffle 10`, a thread unblocked four queued signals, ran three handlers, and blocked the signal again with the fourth still pending.

## Cause
A move can stop a deputy thread after its call has unblocked or raised a signal, and before it has taken that. The call's answer must carry the signal, so `halt_for_move` lets such threads take what they are due.
It did that 64 times at most for the whole process, always for the first thread with any signal pending. A traced process takes ignored signals too, so a stream of them could use up all 64 turns.

The call was then answered without its signal. After a move to another host the thread ran on, and the signal withdrew its next call, which was the one that blocks.
A withdrawn call is [let go before further signals](write-under-timer.md) once one more has overtaken it. So two more handlers ran, and then the call.

The record of the random run does not show its moves. That this is what happened there is an inference: its program has such streams, and the case below leaves signals pending in the same way.

## Fix
Each thread has 64 turns of its own, and gets one only for a signal that it does not ignore. The ignored ones are blocked during the turn, since the kernel would take a lower number first. They stay pending, and are dropped after the move.

Reading these paths showed two more faults, which need no move:
- **A flood hid the second of two signals** (`nested-in-flood`). `deliver_pending` gathers all the signals that are due, so that their handlers nest, and it too spent its 64 turns on an ignored one.
  The handlers then ran in the wrong order. A signal that has come to nothing is now blocked while the thread looks for the next.
- **Only one of the signals that a handler had queued went before a repeated call** (`queued-before-repeat`). Now one goes first for each signal that the thread has sent.

## Test
| case in `tests/cases` | before the fix |
|---|---|
| `late-unblocked-signal` | failed 6 runs of 6, with late handlers in 2 to 16 of some 950 rounds. In 4 runs signals stayed pending |
| `nested-in-flood` | the wrong order in 100 of 100 rounds |
| `queued-before-repeat` | a write came too early in 23 of 24 rounds |

## Cost
A process with many threads that all have handled signals coming can take longer to halt. A thread that has sent many signals, to whomever, can have its repeated call overtaken as often by a fast timer.
After 500 deliveries in a row it goes home, as before.

## Attacks
A second reader had 24 threads each queue up to 5 signals for themselves, unblock them and `raise` another, for 5 s, while a child sent a handled queued signal and two ignored ones every 300 µs. Four threads did the same with up to 100 signals at once, and no child's.
Under `--on`, `--shuffle 10` and `--shuffle 0`, in 3,257 rounds, no handler was late or out of order, no mask had an ignored signal in it, and each of the child's 4,679 signals was handled once.
