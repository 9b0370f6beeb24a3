# The parent of a `vfork` outlives a fatal signal until its child goes on

Found by a model checking clients' records.

## How it showed
A launcher got SIGTERM while its vfork child waited for input. Natively it ends at once. Under roam it lived until the child went on, at home and away, with no fault. SIGKILL ended it.

## Cause
Linux does not turn a traced process's fatal signal into SIGKILL, so it does not end the killable wait of a `vfork`. Away, the deputy thread is parked while it has `lent_to`. `find_stuck_threads` looks only if a server or a disk may hang, and `on_stuck` (`home/src/process/life/hangs.rs`) leaves such a parent out. `next_signal_poll` (`moving/urgency.rs`) looks only at one that is cut off or recovering.

## Not fixed
It is open. The keeper would have to look for a fatal signal while a vfork lasts, and end the parent alone: `end_by_signal` now takes the child with it.

## Test
`tests/cases/vfork-parent-outlives-term`, which is expected to fail.
