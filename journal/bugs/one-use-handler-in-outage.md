# A handler for one use killed a process that could not run

**Found by** a model testing recovery.

**How it showed.** A C program had a timer, and a handler from `signal()` under `-std=c99`, which sets itself again. It died of SIGALRM in an outage, in a replay, in a cut of 3 s without `--recover`, and with no fault in the freeze for an image.
With `SA_NODEFER` and a fast timer it died of SIGSEGV instead, with a frame on its stack for each tick.

**Cause.** Natively only a running thread takes a signal, and until then the next ones merge with it. A deputy takes it at once. An ordinary handler's mask keeps the next one pending, but these two kinds do not.

**Fix** (`home/src/process/serving/late_handlers.rs`).

- Home remembers each handler for one use until its thread has had a turn: it has set the action, computed for 1 ms, or waits for something. The host is asked for that, and answers only while the thread may run.
  Until then a signal of that number which would meet the default action is dropped, in two cases. The process has made no call since, so that no sender can know that the first was taken. Or both are ticks of a timer that has not been set since.
  A thread at home that is parked at the first instruction of a handler gets the same, and so does one that comes home before its handler has run. There it lasts for as long as the thread has not moved.
- A deputy thread whose handler leaves its signal unblocked stays parked until its body thread has made a call or had a turn. Its signals wait in the kernel, so timers count their overruns. One that ends or stops the process does not wait.

**Options that lost.** None was built.

| option | why not |
|---|---|
| keep the signal blocked until the body's next call | it then meets the default action, if the handler does anything before it sets itself again, or leaves that to the main loop. A stopped process survives both |
| keep it until the handler has set itself again, and then send it | a handler that cleans up and raises its signal must die at once, and a later signal must not be overtaken by what its sender did next |
| ask the host before each such signal is taken | a trip for each, and a cut just after the answer still kills |
| drop the ticks for `SA_NODEFER` too | `timer_getoverrun` would lose them |

**What failed.** The first version passed its cases. But of 13 programs with fast timers under `--shuffle` on five crowded cores, seven died. It forgot a handler as soon as its process was let go at home, where the thread could still wait for a core.
And it parked a thread only after two deliveries, and took a withdrawn call for a sign of life, so each return from a handler still added a frame.

A control run then showed the same death with no move at all: on two crowded cores, 4 of 4 programs died under `--on home`, and none natively. The stop for one tick had outlasted the timer's period.
So at home, too, a tick is dropped if it finds its thread at the first instruction of its handler. After that, 0 of 4 died in each of four ways of running: natively, at home, away and shuffled.

**What is left.** A process still dies if it loses its link after its handler has made a call but before it has set itself again, and then gets a signal that is no tick of a repeating timer. A process that is stopped at that point dies natively too.

**Cost.** The calls between such a handler's start and its `sigaction` are served by the process's task, not by a link thread. A handler that makes no call soon costs a few small messages. One with `SA_NODEFER` costs two more stops, and if it leaves by a jump and makes no call, the next signal waits for about 20 ms. None of this was measured.

**Tests.** `tests/cases/one-use-handler-in-outage`, `one-use-handler-at-image`, `one-use-handler-at-home` and `late-handlers`.
