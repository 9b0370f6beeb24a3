# A process that fitted on no node waited for ever

## How it showed
A process of 500 MB lost the only node of more than 512 MB, and stayed listed as recovering. It used to end by SIGPWR, until replays [waited for room](recovery-without-room.md).

## Cause
The search could not tell a node that is full from one that is too small.

## Fix
Each node reports the most that it could grant: what it would have without guests, when its other programs had their least since its daemon started. Its size would not do, since a desktop's kernel and services never give their part back.
A refusal says whether any node that is up and allowed reaches that. If none has for 20 s, in which the lost host may come back, the recovery fails and says why.

## Test
`tests/cases/replay-too-large`. `tests/cases/recovery-without-room` shows that room which can come is still waited for.

## Cost
Protocol: a node's report and the daemon's refusal each have a new field. A process that only its lost host could hold ends by SIGPWR if that stays away for over 20 s.

## Changed again: it waits, and says so
A desktop takes more than 20 s to reboot, so that limit threw away work that could have been recovered. The process now waits for as long as its user likes, as one that is
held for memory does. After the 20 s, its terminal is told that the job does not fit, and an event says that it needs a larger node. It can be ended by any fatal signal.

The case asked for the SIGPWR, so it has been replaced. The new one asks that the user be told within the same minute, and that the process be recovered when its host is back.

The cost is that a parent waits for such a child until a large enough node is up, or somebody ends it.

## Attacks
SIGTERM, SIGKILL and `roam kill` ended a waiting process at once. One that was stopped while it waited was recovered after its host's return, and went on at SIGCONT.
Python's Ctrl-C is a handler, so it acts only once the host is back. The wait had no end if the lost host was up and too small, which [has been fixed](replay-fits-nowhere.md).

A second reader checked the replaced case. It has the old set-up and the old minute, and demands more, namely the recovery. Nothing checked any longer that a hopeless wait ends, and `replay-fits-nowhere` now does.
