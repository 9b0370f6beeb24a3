# In an outage, process_vm_readv was made on the deputy

## How it showed
A model testing recovery read a guest's memory during an outage, and just after its host had crashed. The call failed with EFAULT, and the guest lived on.

## Cause
`force_home` took any answer to its move for an arrival, and a move is refused while the host is silent. Besides, of two guests that reached into each other, one did not wait at all.

## Fix
The caller waits until the other process is at home or has ended, or until it has a fatal signal itself. A refused order becomes a recall, which is tried again as any other.
Asking again from the caller's side was rejected, since a return that can never succeed would hang both. Of two that reach into each other, one now comes home and waits there.

## Test
`tests/cases/reached-in-outage` and `written-in-outage`.

## Cost
The caller stands still for as long as the outage lasts, and its handlers wait too. A guest that is needed at home and cannot return for 20 s, with no fault of the network, ends by SIGPWR.
