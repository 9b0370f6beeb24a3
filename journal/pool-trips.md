# A pool's lock is held for three trips

## The problem
The workers of a Python pool take their tasks from one pipe, under one lock that is a semaphore in shared memory. Away, each instruction that touches the semaphore was a trip home.
Trace logs showed nine for each hand-over of the lock: a load and an exchange to take it, two reads, a load for `sem_getvalue`, two loads and an exchange to post it, and a wake.
So at 1 ms a pool did 67 tasks a second, however many workers it had. Every access also passed the keeper's tracing thread.

The least is three: the reply that grants the lock, the two reads, and the request that gives it back. Reading ahead in the pipe cannot be exact, since another reader need not take the lock.

## What was chosen
| change | trips under the lock that it saves |
|---|---|
| `sem_post` is one access | 3 |
| the deputy takes the semaphore when its futex wakes | 2 |
| each reply under the lock says whether the semaphore is still empty | 1 |
| a take is one access; a failed one answers the next load; becoming a waiter tells the scope | none, but 3 of a worker's own |

These gains are counts, and each holds without the others. A task now takes 7 trips in all, and 2 more for each lock that it has to wait for.

**The functions are known by glibc's symbols, and finished by running them.** The runner runs the thread from the load to the exchange with a made-up word, keeps the registers, and puts the thread back.
If home does the operation, the thread gets those registers. Otherwise it has not moved, so a signal or a move withdraws the request like any other. Nothing depends on how glibc was compiled.
Other C libraries and static programs get an access for each instruction, as before.

**A post with waiters is one `FUTEX_WAKE_OP`.** With an exchange and then a wake, a move could take the deputy thread out between the two. The kernel's addition does not stop at the greatest value, though, and
`multiprocessing.Queue` has a semaphore that sits right there. That one has no waiters, and is posted by an exchange. With waiters and a value of 2^30 or more, the process goes home.

**Link threads serve accesses**, up to 128 before the process's task counts them against what it can afford.

## Options that were weighed
None of these was built.

| option | why not |
|---|---|
| The whole of `sem_wait` as one access | The thread would sleep at a load. `pthread_cancel` signals only a thread that is in the futex call, a move could not carry the wait, and `errno` and the count of waiters would have to be forged. It would save two trips, none under the lock. |
| Match the functions' bytes | Would fit one build of glibc. |
| Carry the whole line last touched in each reply | If the keeper reads it, a store made after a `kill` can overtake the signal. If the stub loads it, a truncated file raises SIGBUS in the deputy, which resets a blocked handler. `FUTEX_CMP_REQUEUE` of nobody tells whether a word is zero with neither fault, and that bit is all that Python asks for. |

## Why the carried bit is exact
The load is answered as if it had been made when the deputy looked. A program could tell only by something that it has learnt since. So the answer is given once, if the runner has done nothing for the body but
send that request and take its reply, and if the stub has read no clock and answered no call, for which it clears a word. It counts from the request rather than the reply, since another thread's later news may arrive first.
After 2 ms of computing the load goes home in any case.

## Where it is slower
| | trips under the lock | why |
|---|---|---|
| `--recover` | 4 | a replay could not tell which loads had gone home. [Now 3](cost-of-recovery.md) |
| a worker with several threads | 4 | another thread could cancel the waiter after home had taken the semaphore for it |
| joblib | 6 | it also polls, and looks at and posts a second semaphore |

## Measured
`make bench BENCH=pool-rate`: a lab on a quiet virtual machine with 32 cores, 1 ms added, tasks of 20 ms on three hosts. Tasks a second in each of three runs, with 8 workers and then with 16.
The first two rows ran alternately, and so did the last two. Those also let each worker do one task away before the timing began.

| | `Pool` | `ProcessPoolExecutor` | joblib |
|---|---|---|---|
| 6ea925e | 71, 64, 67; 69, 65, 67 | 74, 72, 72; 75, 71, 74 | 44, 41, 42; 43, 41, 40 |
| three trips, on link threads | 179, 174, 166; 169, 166, 155 | 165, 174, 157; 156, 160, 149 | 92, 96, 90; 85, 87, 85 |
| the same | 180, 185, 170; 186, 181, 171 | 181, 166, 164; 171, 162, 161 | 95, 92, 87; 90, 87, 93 |
| **the thread is run ahead while its request travels** | 199, 176, 190; 189, 177, 182 | 183, 184, 188; 172, 167, 185 | 96, 97, 95; 93, 90, 89 |
| empty tasks without roam | 13,000 to 23,000 | 4,200 to 5,400 | 2,000 to 2,400 |

The last step takes three ptrace stops out of each hand-over. Its 5% is within the noise.

**The target of 200 is missed by 5%.** A hand-over takes 5.3 ms, of which the wire has 3. The old rate gives 1.65 ms for any trip here, most likely for the threads that each has to wake, and that allows 202.
With twice the workers, each pool kept 91% of its peak or more.

## Wrong guesses
- A wait was thought to be a take, a count and a sleep. The first count showed six trips: glibc loads the semaphore's scope between the last two, which also made the runner forget the waiter.
- That a semaphore operation as one access would cure [the delayed SIGINT](cause-delayed-interrupts.md) by itself.

## Many shared mappings
Each shared `mmap` away read all of the deputy's `smaps` for two flags, and gave the body one more filter. After the first on a file system, the flags now follow from the protection and the file's mode.
After 64 filters, each covers twice as much of the space below. A mapping took 1.09 ms at first, and 1.17 ms after 2,000 more (one run).
A read-only mapping of a file that is open for writing still reads `smaps`.

## Tests
`tests/cases/pool-trips` and `many-shared-maps` count. `tests/programs/regressions/semaphore-operations.c` has each way to wait, fail and be cancelled, under a timer, moves and `--recover`.
`a_semaphore_and_a_counter_stay_exact_against_a_native_rival` showed that its process had stayed away by one move and over 8 trips a turn. A turn now takes 5, so it asks for over 5.

**Second reading of that test.** The count only shows that the turns went home one by one, and the single move and the exact counter are still asked for. So it is as strict about answers. Its bar is now a turn's own count, so the next trip that is saved will fail it.

## Spinning for a result: built, and dropped
A call under the lock wakes the deputy, a doorbell's thread and the link thread in turn. So the link thread spun for up to 200 µs instead ("Try spinning for a call under a lock").
On the quiet machine a `Pool` did 183 to 192 tasks a second without that, and 181 to 187 with it, in four measurements each. A trace of switches shows about ten threads waking in each trip, for 20 to 130 µs each, two or more of them the lab's wire. None stands out.

With three workers on one core and no delay, a task takes 8 or 9 trips on average, since it waits for about one of its two locks.
That count is 7, and 2 for each wait. How often a worker waits depends on how the cores are shared, so a bar of 9 for three workers is met only in some runs. `tests/cases/pool-trips` counts the two parts apart, and exactly.
