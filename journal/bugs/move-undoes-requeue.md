# A move undoes a futex requeue

Found by a model testing the core.

## How it showed
A thread is requeued from one futex to another, and its process is moved. A wake at the second then finds nobody, and the thread sleeps on. A program that changes the first word before it requeues should not be affected.

It failed 3 runs of 3. The same program is right without roam, and under roam at home; the case checks both.

## Cause
By reading: a move interrupts the wait, and `enter_wait` (`host/src/body/calls/futex.rs`) makes it again from the thread's registers, which name the first futex. Linux restarts it in the same way after a stop, but here the program has had none.

## Options, none of them built
- **End each interrupted wait with 0.** The manual allows a spurious wake-up, but Linux gives none here. The wake at the second futex would still count nobody, and every waiter of every moved process would see the move.
- **Keep a process that requeues at home.** Each musl program with a condition variable would stay, though it changes the first word and should be right today.
- **Follow the requeue.** Linux does not say which waiters it has taken.

## State
Open. `tests/cases/move-undoes-requeue` shows it, and is expected to fail.
