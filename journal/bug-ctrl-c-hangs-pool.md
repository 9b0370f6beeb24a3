# Ctrl-C hung a Python pool

## How it showed
After Ctrl-C in `Pool.map`, the script and its workers hung for ever.

## Cause
A worker was held as it woke for the queue's lock. It took the lock with the signal pending, raised `KeyboardInterrupt` before its `with` block had begun, and died with the lock.

## Fix
A held process catches up before it takes a signal: see [signal-kills-held](bug-signal-kills-held.md). The worker takes the lock, and is
interrupted at its read of the queue, inside the block. The read is not made, so no half of a message is left.

That left about one hang in thirty rounds, from workers that were away. There each access to a lock in shared memory is a round trip, and the signal
takes a trip too, so the moment in which Python dies with a lock lasted up to 40 ms. A body that has used shared memory now gets Ctrl-C only when its
accesses have paused for 30 ms and it has been stopped with none on its way (`home/src/process/serving/ctrl_c.rs`). This holds only for a SIGINT from
a terminal or from outside the job, whose time no process in the job can know.

| version | hangs, with Ctrl-C after 1.5 s |
|---|---|
| catching up alone | 1 in 4, and 1 in about 30 of the case's own rounds |
| waiting for a pause in the accesses | 2 in 73 |
| also stopping the body | 2 in 137 |
| also waiting again if an access has crossed the signal | 0 in 220 |

## Test
`tests/cases/ctrl-c-hangs-pool`. Its control, the same job without roam, once hung on crowded cores, which broke the set-up. The control now has a second try.
The runs under roam have one each, as before.

## Cost
As there. A body that has used shared memory and is not asleep handles Ctrl-C 0.15 s late, and at most about 1.1 s.

## Attacks
See [signal-kills-held](bug-signal-kills-held.md#attacks).

Counting the handler's runs in a threaded process under `--on` showed signals that were lost, doubled and overtaken: see [ctrl-c-miscounted](bug-ctrl-c-miscounted.md).
Exec, a blocked SIGINT and the sender's details were only read, without a finding.
