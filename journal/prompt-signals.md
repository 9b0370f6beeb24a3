# Signals and losses during a move

## The problem
Three programs from outside broke promise 4, or a user's plain expectation:

| what happened | why |
|---|---|
| a parent that polled for its child saw the loss after 13 s | it wrote faster than its link, so its move had slowed it to 0.3% of a core |
| a lost writer ended by SIGKILL | its deputy waited for a frozen disk, and did not stop within 2 s |
| a guest of 800 MB ignored SIGTERM for a minute | it was leaving a busy owner, slowly, and frozen throughout |

Each earlier fix had covered one state of one kind of move. So this time the states were listed: slowed; frozen because no draft is possible or
the passes did not converge; frozen on the way home for a call; frozen beside a busy owner; held for a move. A frozen process
took no signal but SIGKILL in any of them.

## A loss is always SIGPWR
There is no limit on the wait now. SIGKILL was meant to keep the 10 s, but it ends no wait for a frozen disk either, and a script
that retries on status 158 gives up on 137. The keeper stops the deputy and deals the signal in a loop until the process has gone, which
also covers an exec that kills the thread that was dealt it. A second way to SIGKILL was found by reading: any unforeseen error between the loss and
the signal killed the process, since it no longer had a body.

## Slowed and frozen processes
| option | verdict |
|---|---|
| give the move up at every signal | no: a profiling timer would keep a process from ever leaving a desktop |
| never slow a process that has handlers or children | no: it is then frozen for a whole copy instead |
| run at full speed for 3 s, and give up a freeze that is over 1 s, once for each signal number and for each lost child | chosen |

3 s is what the lease leaves of the promised 10. A pass in that time may be in vain, which costs one more copy at most. After a
move has been given up, none starts until the 3 s are over: under `--on` the next would follow within milliseconds, and the handler would not
have run. A signal that is certain to be fatal ends the freeze always, also on a forced return.

The kernel tells a tracer nothing of a signal for a thread that is stopped already. So a freeze of over a second reads `/proc` four times a second,
and shorter ones cost nothing.

A process that comes home for a call with over 32 MB is now copied while it runs. Its thread waits at the call, so the second
pass is tiny, and handlers and other threads go on.

## Leaving a busy owner
Drafts were switched off there, since a starved guest gains no computing from one. But it gains its signals, which home acts on. The sender's limit was
the other half. The owner is promised 97% of the machine in every second, and sending 800 MB takes about a second of CPU time, so on one core it
cannot take less than some 40 s. The limit was 2% of one core whatever the machine, and is now 2% of all its cores: by arithmetic, nearly the
link's speed on eight. That has not been measured.

## Marked cases for what is left
- `tests/cases/second-signal-waits` shows that a freeze is given up only once for each signal number.
- `tests/cases/leaver-handles-late` shows a guest that leaves a busy owner, and gets no 0.1 s of CPU time in the 4 s after a signal.
