# A large write under a timer never returned

## How it showed
A write of 40 MB on a gigabit link hung while a timer ticked ten times a second.

## Cause
A signal withdraws a call that has not begun. One that takes longer to reach home than the timer's period was withdrawn at every try.

## Fix
The runner knows when a handler returns to the call that its signal withdrew, and says so with that return. The keeper then restores the mask, keeps the deputy thread parked until the call
has come, and puts it inside the call before it can take a signal (`home/src/process/serving/repeats.rs`). Signals that are already pending at the first such return still go first, since the
handler may have raised them. Meanwhile the keeper looks every 20 ms for a signal that ends or stops the process, and lets that act. If the body reports for 5 s without making the call, the wait ends.

## Test
`tests/cases/write-under-timer`, and `signals-in-repeat` for reads and for a fatal signal.

## Cost
A handler can be late by the time that the repeated call takes to reach home. Protocol: `Call` has the new field `precedes_repeat`.

## Attacks
- **A signal raised by the second handler** (`raised-before-repeat`) was kept back until the repeated call had been made. So a process that cleaned up and raised SIGTERM again still wrote once more.
  Now a signal that ends or stops the process always goes first, and so does one more for [each signal that a handler has sent](late-unblocked-signal.md).
- By reading: `precedes_repeat` could stay set for an access to shared memory, whose bytes home would have taken for a mask. Only the return from a handler carries it now.
