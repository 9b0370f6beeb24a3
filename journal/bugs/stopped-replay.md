# A replay computed on after its parent had seen it stop

## How it showed
In [the outside check](../outside-check.md#at-ce0054c), seed 8054 with `--recover` stopped a process whose replay was on a host that had just been cut off. The parent saw the stop after 3 ms, and the replay computed for another 1.3 s. It wrote nothing meanwhile.

## Cause
The fix of [stop-seen-early](stop-seen-early.md) waits for the host's word that the body stands still. It skipped that for a process that is being recovered, which may have no body, and whose replay put such a question off until its end.

## Fix
The keeper now also waits while a replay is running (`Recovery::is_replaying`), and a replay that has been stopped answers at once (`Replay::sort`).

## Test
`tests/cases/stopped-replay`. Before, the replay computed for 2.4 s after the stop.

## Cost
A stop during a replay takes a round trip longer. It takes up to the lease's 5 s if the host is silent, or is still building the body.

## Attacks
A second engineer stopped and continued replays in a loop, and killed the process, its body or its host while a stop waited. All ended rightly. Only the crash made the stop slow, with 5.0 s.

With a stop every 4 ms on overloaded cores, the racing threads of `replay-slow-phase.c` lost their recovery in 3 runs of 18, and in 1 of 21 before the fix. One more of the 18 was still being replayed after 35 s,
when it was ended. The lost ones had taken 26 to 41 s, so it may only have been slow. Neither has been looked into, and there is no case.
