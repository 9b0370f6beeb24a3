# During a flood of ignored signals, a handler ran with that signal blocked

## How it showed
A handler that ended `sigsuspend`, `ppoll`, `pselect` or `epoll_pwait` found the flooding signal in its mask, at home and away. One that left by `longjmp` would have kept it blocked.

## Cause
So that such a wait can sleep at all, the keeper [adds the signal to its mask](../ignored-signals.md#the-other-leaks). Linux keeps that mask in force until the handler begins, and makes the handler's from it.

## Fix
At the stop for the handled signal, the thread gets the mask that the wait had asked for (`narrow_mask` in `home/src/trace/call_tracing.rs`). That makes Linux forget the mask from before the wait, so the keeper writes it into the handler's frame.
Taking the signal out of the handler's mask afterwards would not do, since the handler's own `sa_mask` may have it.

## Test
`tests/programs/regressions/mask-in-flood.c`, in which 8 of 16 handlers had a wrong mask.

## Cost
One more look at `/proc` for such a handler. Nothing changes without a flood.

## Attacks
Only its author has tried it further: with a signal stack, a second thread, and a stream of stops and continuations, at home, away and shuffled. None of 360 handlers had a wrong mask.

## Attacks
A second reader ended the four waits with handlers that have `SA_NODEFER`, run on a signal stack or leave by `siglongjmp`. That ran with and without a second thread, and with a stop and a SIGCONT before or around the signal.
In 768 waits at home, away and shuffled, the handler's mask, that in its frame and that afterwards were as natively.
