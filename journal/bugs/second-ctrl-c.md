# A Python program that was held on a full home did not act on Ctrl-C

## How it showed
Another job had filled its home. The program had a handler that asks it to stop gracefully, and ends it at the second SIGINT. It did not act on the second, and on busy cores now and then not on the first.

## Cause
Python's own handler only sets a flag for the main loop.
- Since [packed-home-kills](packed-home-kills.md), a signal that comes again within 10 s runs only its handler.
- All signals shared those 10 s, so under a timer every signal counted as repeated from its second time on, however much later that was.
- A first signal ends the hold only until the next sample, which may come before the process has had a core. That is older, but such a hold can now last a minute.

## Fix
On a full home, SIGHUP, SIGINT, SIGQUIT and SIGTERM let their thread compute for 2 ms, and then end the hold as any signal did before. Each other signal has its own 10 s (`home/src/process/stops/wakes.rs`).

A first version only excepted those four from the rule for repeated signals. It failed in 3 runs of 6, by the third cause.

## Test
`tests/cases/second-ctrl-c`, and `a_timer_does_not_make_a_rare_signal_count_as_repeated`.

## Cost
Each such signal lets a process grow for some 2 to 4 ms more. Its other threads wake up to 0.2 s later.

## What is left
A program that grows on its way out is held again. Any other signal may still be over before the main loop has seen its flag.

## On cgroup v2
In an emulated machine the case failed, since 2 ms are too little for a slow interpreter. The cgroups had no part in that, and [it is mended](slow-ctrl-c.md): the limit is now on memory, and not on time.

## Attacks
A loop of SIGTERMs to a process that went on growing [filled its home](requests-fill-home.md), which is mended too.
