# Calls that stand through a move

## The problem
A move took each deputy thread out of its call, and the new body made that again. Others can tell if the thread waits to open a named pipe, at a message queue, in a lingering `close`
or for an exclusive event. Refusing such moves cost a process all its later images. A shutdown cannot be refused, and lost messages and bytes in five cases.

## The options
| option | verdict |
|---|---|
| [the keeper stands in](bugs/evacuated-in-fifo-open.md) | only at pipes, and wrong in four ways |
| the body makes the call again, and home joins that to the one that stands | not built: a stopped or held body makes no call, and until it does no signal, result or further move could be served |
| **the image carries the unanswered call** | chosen |

## How it works
A deputy thread has none of the program's registers, so a move between hosts never needed it. The halt leaves it alone, and `Order::Freeze` names it. Both sides then give its call the number 0, which no other has.
The image has that call's `Receipt`, and the new body's thread begins as one that awaits a reply. So does a replay's. A result or a signal that comes during the freeze waits until after it.

A return does need the thread. So a guest that is sent home only to be off its host goes under home's own runner, as a replay may, and comes home for real once no call of its stands.
If that fails, the next try is a plain return.

## Costs
By reading: under home's runner each call still goes through the keeper, for as long as the wait lasts. A process whose threads race [cannot be rewound](bugs/standing-call-unrewound.md) to an image with a standing call. One that does not fit home twice [stays under its runner](bugs/waiter-killed-at-home.md).

## What is left
- A return that is needed, as for another thread's call, and a reader's departure for lack of memory: `tests/cases/recalled-at-queue`.
- [A departure](bugs/waiting-thread-pins.md) is still refused.
- By reading: a signal that comes during the freeze can only wake the standing thread, since the others are stopped. If its call is then to be made again, that is after the move.

`tests/cases/calls-stand` counts the waiters' context switches across moves, a replay and two shutdowns.
