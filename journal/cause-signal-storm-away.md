# A guest could get on under fast signals only by coming home

## The problem
A handler's return asks home for the old mask, and the signals that this lets through come with the answer. Under a timer that is faster than that round trip, a guest runs nothing but handlers.
The only cure was to bring it home after 500 such deliveries, even if it was larger than its home. There it was killed: `tests/cases/ticking-small-home` failed 10 runs of 10.

## What was weighed
| way | why not, or outcome |
|---|---|
| Leave it where it is | It lives, but never ends |
| Slow the signals of every guest in a storm, and bring none home | Home runs such a program at full speed, with every tick. Not built |
| **Bring it home if it fits, and otherwise slow its signals** | Built. The case passes in 4 s |

## The fix
The wait that lets a withdrawn call go before further signals was there already (`home/src/process/serving/repeats.rs`). A thread in a storm that does not fit its home now gets that wait after handlers
whether it has a call to repeat or not. It lasts until the thread's next call, or for 20 ms. The signals stay pending at home, where they merge or queue as they do for a process that gets no CPU. One that ends or stops
the process does not wait, and one that the thread has sent itself goes first.

## Cost
Such a guest sees fewer ticks: about two for each call, or for each 20 ms. That lasts until it next moves. A call on the link has one more flag. Other guests are as at `6ea925e`.

## What is left
A process that makes a call which works only at home still comes there regardless of its size, as it has no other way to go on.

What is still open shows in `tests/cases/large-guest-loses-ticks`, which is expected to fail.
