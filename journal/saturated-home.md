# A saturated home

The signs below belonged to the first placement, which was [replaced](grants.md). Now no more processes leave while most of those away get under an eighth of their speed.

## When is it saturated?
| sign | why it is not enough |
|---|---|
| calls a second above a limit | the limit is anything from 25,000 to 400,000, by the kind of call, the size of batches and the machine |
| the keeper is busy | 24 callers keep it busy, and 2,000 get ten times as much through it |
| guests wait much | they may be asleep |

So it takes the last two together: the keeper's busiest thread wants a core 85% of the time (or the link is that full), and the callers that
are away ask for under a quarter of a core each. Time in the run queue counts as busy, so that each of several jobs sees a crowded home as its own.
Only these were weighed; one was built.

Then a process that calls, or that has yet to run and is of a kind that does, is *kept*. Quiet ones still leave, and the chattiest guest
takes the place of a quiet worker. A stalled job may still send a kept process away, or keeping could deadlock it.

## Fair and usable
Nothing schedules calls between jobs. Each has one keeper thread and the same number of clerks, whatever its size, so the kernel's scheduler does that.
It shares out time, not calls: a job with four times the processes got 1.1 times the deputies' calls of another, but 2.3 times the appends.
Clerks leave two cores free, one for the keeper and one for the user. We had planned a limit on the deputies that are woken at once. It was not
needed, since one thread cannot wake them as fast as three cores get through them.

What made home slow for its user was the job's own workers: home ran four more than it has cores, and `ls` took 3.2 times as long. A saturated home now runs one more, and it takes 2.04.

## Costs that grew with the job
Moving 2,000 processes out one after the other took 9 ms of keeper for each (busy machine).

| cost | part | cure |
|---|---|---|
| `waitid` for anybody walks all tracees, twice for each stop | 30% | ask for the sender of the SIGCHLD and the eight that stopped last; walk at most once a microsecond for each tracee |
| the policy looks at every process after every event | 20% | above 600 processes it pauses likewise, and only offers stir it |
| `/proc/PID/io` was read at each report of each guest | | only if its deputy has made a call since |
| a woken deputy takes the keeper's core, 0.8 times a call | 25% of a deputy's call | crowds are woken by another thread. Against the bare reference, 0.17 became 0.23, in one run each |

Descriptors were no trouble: a deputy needs none of the keeper's, and outlets stop at half the limit. Nor was the doorbell, whose bitmap is 32 words for 2,000 threads.

## Jobs that cannot gain
A command in a script stops five times: its parent at the fork, itself at birth, at the exec and at its death, and its parent for the SIGCHLD.
That cost 250 µs on a native 840 µs, or 1.30. The profile is flat, since the keeper runs with cold caches each time. Reading the command line from the stack instead of `/proc`,
not parking a newborn, leaving the policy alone until its tick, and a smaller task brought it to 1.26 over 2,000 runs, and 1.28 in the benchmark. With four cores each stop wakes another core, which is dearer still.
No stop can go: each is where the keeper must act before the program does.

A process that only does I/O never stops, but each call passes the job's filter. A filter of one instruction, `ALLOW`, costs the same as roam's (135 ns a call with either, 111 to 122 ns
with none, best of 1,000 on the busy machine): the price is the kernel's slow way into a call. It cannot be put on later, since it must see what a process does before its first move.
