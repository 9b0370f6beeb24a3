# Ctrl-C hung a Python pool

## How it showed
After Ctrl-C in `Pool.map`, the script and its workers hung for ever.

## Cause
A worker was held as it woke for the queue's lock. It took the lock with the signal pending, raised `KeyboardInterrupt` before its `with` block had begun, and died with the lock.

## Fix
A held process catches up before it takes a signal: see [signal-kills-held](signal-kills-held.md). The worker takes the lock, and is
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
See [signal-kills-held](signal-kills-held.md#attacks).

Counting the handler's runs in a threaded process under `--on` showed signals that were lost, doubled and overtaken: see [ctrl-c-miscounted](ctrl-c-miscounted.md).
Exec, a blocked SIGINT and the sender's details were only read, without a finding.

## On overloaded cores
With three labs on four cores, about one round in twenty still hung, at `6753109` too. Traces and reading showed these ways in which the signal found a worker at a lock:

| how | now |
|---|---|
| An access that took over 30 ms passed for a sleep, so the signal was sent at once | the keeper waits for a call whose thread is not asleep |
| The pause was counted from an access's arrival, so the stop could follow right behind its answer | the answer counts too |
| The runner had not yet obeyed the stop after 120 ms | the keeper waits for the answer to a ping |
| The body was let go 30 ms after the sending, before the deputy had taken the signal | it stays stopped until then |
| The stop swallowed a fault for an access that the runner had yet to see | that access still goes home |
| A worker that had taken its task at home had made no access away, and so had no delay | a writable shared mapping is enough |

| rounds that hung, on overloaded cores | before | after |
|---|---|---|
| the case's own job | 4 of 94 | 1 of 93 |
| tasks half as long, with every stop logged | 6 of 45 | 3 of 93 |

The load was not the same in all of these runs, and no test shows one of those ways for certain. The case passed 10 times in 10, beside another lab.
The cost is that a body with a writable shared mapping handles Ctrl-C at least 0.12 s late, unless it is asleep. That [now holds only](ctrl-c-behind-store.md) if it maps a named semaphore.

### The rest of those hangs
The same job, with tasks half as long, then ran in turns with and without roam, in three labs on four cores. roam was still worse, and traces of its three hangs showed:

| how | now |
|---|---|
| The body had taken the lock and then waited for the CPU, which passed for a pause in its accesses | its runner's answer to the ping says whether it has computed for 2 ms since its last access or its arrival. If not, it runs on |
| The body made its first access straight after the handler. By reading, it had faulted already, since a stop's trap is reported before a fault's signal | a pending SIGBUS counts in that answer too |
| A worker at home had been woken for the lock, and had not yet had the CPU | unchanged: see below |

A body that is held is now let go for the delay, or it could not compute.

| | rounds that hung |
|---|---|
| without roam | 0 of 48 |
| before | 3 of 96 |
| after | 0 of 162 |
| after, with the case's own tasks | 0 of 51 |
| after, with tasks that also use a shared `Value` and an array | 0 of 59 |
| without roam, with tasks a thousand times shorter | 13 of 26 |

`tests/cases/ctrl-c-on-slow-host` shows the first way for certain, by pausing the host. The answer to a ping has a further field, so the protocol has changed.
A body that gets less than 2 ms of CPU time in a second still takes the signal where it is.

The third way is Python's own: a waiter that is woken just as the signal comes takes the lock and dies with it. It needs a contended lock. With short tasks there is one natively,
as the last row shows. With long tasks only roam's slower accesses make one, so a rare hang remains possible where natively there would be none. No case can tell the two apart, since a waiter
that is put in that position hangs the pool without roam too.

A fourth way is roam's own, and is open: [a worker whose accesses never pause](ctrl-c-busy-lock.md).

### Attacks on the stop
One and three threads added to a shared counter, copied to shared memory and took a semaphore, under `--on` and `--shuffle`, each with and without `--recover`, and once through the crash of their host.
For a part of each run they were at home, as heavy users are. Meanwhile they were stopped and continued 2,420 times, and got 392 SIGINTs, most of them just before a stop. No addition was lost or doubled, nothing was stored while they were stopped, and each signal was handled once.
