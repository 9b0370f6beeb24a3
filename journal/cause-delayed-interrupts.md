# A delayed SIGINT was overtaken through shared memory

A SIGINT from outside the job [is delayed](bugs/ctrl-c-hangs-pool.md) for a body that uses named semaphores, so that Python does not die with a lock. At 6ea925e the body meanwhile saw
posts and stores that were made after `kill` had returned (`ctrl-c-behind-semaphore`, `ctrl-c-beside-lock`). And one that never left its lock alone for 30 ms got the signal there after all (`ctrl-c-busy-lock`).

## Options
| option | verdict |
|---|---|
| delay only a typed Ctrl-C | exact, and the least code. But a `kill` then finds a body at its lock as often as it is there, which away is much of the time. `ctrl-c-under-lock` and `ctrl-c-on-slow-host` send theirs by `kill` |
| copy the shared words when the signal comes, and go on while they are the same | a store just after the `kill` is in the copy |
| **go on only while each access finds what the thread itself last left there** | chosen |

Such an access tells the thread nothing that it did not know before the signal. Any other result brings the signal with it. So a lock without contention is got through, and nothing later is seen first.
Each deputy thread remembers its last sixteen words for that (`KnownWords`).

That alone would send the signal with the first changed word, under the lock. So the search for a good moment was made quick. The keeper had waited for a pause of 30 ms, and then stopped the body for 120 ms.
Both date from before the runner said whether the body had computed for 2 ms since its last access, which is the real test. It is now asked after 3 ms, and the signal follows its answer at once.
The long pause stays for a body with a sleeping thread, which cannot be stopped.

## At first, keys and pools kept the whole delay
The terminal handles a key on a kernel thread, so whoever wrote it does not know when the signal was sent, and the members of a group get theirs one after the other.

The guess that known words would also do for a pool was wrong. Its workers contend for the queue's lock, so the word is seldom as they left it. `ctrl-c-hangs-pool` sends its signal by `killpg`, as a notebook's interrupt does:

| version | rounds that hung |
|---|---|
| known words for every `kill`, two labs on four cores | 2 of 17 |
| the whole delay for a pool's worker, three labs on four cores | 0 of 27 |
| without roam, in those same runs | at least 6 |

Having that case type its Ctrl-C would have hidden the first row. So a process kept the whole delay if all that it could write in shared memory was semaphores or nameless files, and others in its job mapped each of them too.

## What that left
**This is a cure for every process but those.** A pool's worker can still be overtaken, if the sender goes on to have one of those semaphores posted or that memory changed, or writes to a pipe that has other readers. So can any process with semaphores, by
a program that types the key, waits for its echo and then stores. Home cannot tell such a change from a sibling's use of the lock. The delay now mostly ends after a few milliseconds, and still after a second at most.

## Tests
The three cases above pass unchanged, as do all the older ones. `ctrl-c-amid-accesses` has no good moment at all, and fails at 6ea925e.

## Cost
A process that is in no pool, and contends for a lock, takes a `kill`'s SIGINT at that lock more often than before. Each deputy thread keeps up to 256 bytes more.

## Second reading
By reading. **What is left is a choice, not a proof.** Sending the signal at once would be exact, at the price of the pools that hung above. Those hangs are native too, but rarer on idle cores. So a pool's worker keeps an open wrong answer.

## The cure for pools and keys
The exception is gone: every process gets the signal with the first result that tells it anything new. What was needed was another way to keep pools from hanging.

| option | verdict |
|---|---|
| make a take one access, which home withdraws if a signal is pending | exact, but no cure. Python's handler only sets a flag, so the take is made again, and the worker dies with the lock |
| fail that take, or the queue's read, with EINTR | no native run gives that for a free lock or a full pipe |
| repeat a failed take until it finds what the thread knew | the handler could run under a lock that the sender held as it sent the signal |
| **delay the take instead of the signal** | chosen |

A thread may always be slow. So if the signal would come with a step of taking a semaphore, it is sent at once, and the first thread's steps of that kind wait for a second. Meanwhile a pool's parent takes
the locks that it needs, and ends its workers. The post that gives a lock back now brings the signal too, since that is a good moment and tells nothing.

A known word had a gap of its own: the sender could take the lock, send the signal and give the lock back, and the thread would find it as it had left it. So when the keeper first sees the signal,
the threads forget each semaphore whose value has changed. The gap is then the time that the keeper takes to see a stop. Within it, a take can still pass for one made before the sender's.

**Tests.** `ctrl-c-in-pool` sends by `kill` and by a key. `ctrl-c-yields-lock` shows the wait.

**Cost.** A program that survives such a Ctrl-C takes its next semaphore up to a second late. A worker that gets the signal between the two reads of a task leaves half of it in the queue, as it does natively, but for two trips
and not for microseconds. Eight workers with tasks of 40 ms keep the lock nearly always busy at 1 ms. Ctrl-C hung that pool in 1 of 120 rounds, and in none of 20 before the change.
The cause of that hang was not found.

**Second reading of the gap for pools**, with nothing built. It is real, and likely curable. A program of the keeper's now runs [inside the sender's `kill`](cause-unseen-senders.md). If it counted each process's SIGINTs, home could read that count before it accepts a take,
and the sender's post cannot come before it.

## The hangs that were left
Workers were made to report whether they held a lock as they died, and the keeper's trace was kept for each that hung its pool. All had died in the `with` of the *results'* lock, in two ways:

| way | now |
|---|---|
| A guest that had last seen the semaphore empty was let take it, since its value was known. If it then succeeded, that was news, so the signal came with the lock | such a take yields, like any whose success would tell something |
| A worker at home had the signal pending, and was woken for the lock before it got a core. That is Python's own moment, but beside guests the lock is far more often contended | it yields too, in its stop for the signal: for a second, or until another signal comes |

| Ctrl-C after a second; four labs on five cores | rounds that hung |
|---|---|
| eight workers with tasks of 50 ms, 1 ms away, before | 7 of 69: five at home and two away |
| the same, after | 0 of 82 |
| the job of `ctrl-c-hangs-pool` **without roam**, beside those | 5 of 7 |

`tests/cases/ctrl-c-finds-waiter` shows both ways.

The last row is a hazard for `ctrl-c-hangs-pool`. It ran the job without roam before each round, and broke if that hung twice. So those runs are gone. The rounds under roam are as they were, with one try each.

## The gap that is left
The guess was that a native run has it too, since a signal reaches a running thread only with an interrupt. A sender made `kill` and then `sem_post` while its recipient spun on `sem_trywait`, on another core.
The handler came first in all of 100,000 rounds. So it is a wrong answer.

A count of signals would not close it by itself. Home would know that the signal came first, which it knows today, but not whether the sender had the lock then. It would have to put the signal before every take,
and Python then dies with its lock as often as it is at that, which `ctrl-c-busy-lock` forbids. A cure has to note the values of the recipient's semaphores inside the sender's `kill`. That was not built.

## A sender that has the semaphore
The native trial was repeated for 2.6 million rounds, and the handler came first in all. Under roam `tests/cases/ctrl-c-from-holder` showed the gap in its first round.

The keeper now looks at the sender's mappings when it first sees the signal. If that has the semaphore, has ended or cannot be looked at, the threads forget that it was free. A take then yields, and the signal comes first.

| option | verdict |
|---|---|
| let no take go before the signal | exact, but `ctrl-c-busy-lock` fails, as above |
| only if no other process maps the semaphore | nearly exact, and that case would pass, since its lock is its own. But every real pool's worker would then yield at each take, and die with the lock if its parent is a second late |
| read the values inside the `kill` | a BPF program there can read only the sender's memory. It would have to walk the recipient's page tables, and be told each semaphore's address |
| **only if the sender does not map it** | chosen. A key, a shell's `kill`, `timeout` and a notebook keep the delay |

**Still open:** the holder is a third process, or typed the key, or unmaps the semaphore at once, and has posted before the keeper sees the stop. That is a choice against hanging pools, and no proof.

**Cost.** A SIGINT from a command that ends at once, or from another user, finds a worker at its lock more often.

`tests/cases/ctrl-c-delays-survivor` shows what is still open: a take lasts 1.1 s beside SIGINT, and 0.2 s beside SIGUSR1.

What is still open shows in `tests/cases/ctrl-c-from-past-holder`, which is expected to fail.
