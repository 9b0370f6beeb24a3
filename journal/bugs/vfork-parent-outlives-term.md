# The parent of a `vfork` outlives a fatal signal until its child goes on

Found by a model checking clients' records.

## How it showed
A launcher got SIGTERM while its vfork child waited for input. Natively it ends at once. Under roam it lived until the child went on, at home and away, with no fault. SIGKILL ended it.

## Cause
Linux does not turn a traced process's fatal signal into SIGKILL, so it does not end the killable wait of a `vfork`. Away, the deputy thread is parked while it has `lent_to`. `find_stuck_threads` looks only if a server or a disk may hang, and `on_stuck` (`home/src/process/life/hangs.rs`) leaves such a parent out. `next_signal_poll` (`moving/urgency.rs`) looks only at one that is cut off or recovering.

## Fix
While a `vfork` lasts, the keeper looks for a fatal signal four times a second. A deputy is then dealt it. At home only SIGKILL ends the wait, so that is sent, and the process's parent is shown the true status, as for a hung file server.

## Test
`tests/cases/vfork-parent-outlives-term`.

## Cost, and what is left
At home, a process whose parent is outside the job cannot be given its true status, and still waits (`tests/cases/vfork-first-outlives-term`). Linux cannot detach from a thread that is not stopped. A signal that dumps core waits too, but so it does natively: the same program with SIGQUIT had not ended after 5 s without roam, in 2 runs of 2.
