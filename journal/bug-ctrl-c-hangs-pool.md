# Ctrl-C hung a Python pool

## How it showed
After Ctrl-C in `Pool.map`, the script and its workers hung for ever.

## Cause
A worker was held as it woke for the queue's lock. It took the lock with the signal pending, raised `KeyboardInterrupt` before its `with` block had begun, and died with the lock.

## Fix
A held process catches up before it takes a signal: see [signal-kills-held](bug-signal-kills-held.md). The worker takes the lock, and is
interrupted at its read of the queue, inside the block. The read is not made, so no half of a message is left.

## Test
`tests/cases/ctrl-c-hangs-pool`.

## Cost
As there.
