# A process that fitted on no node waited for ever

## How it showed
A process of 500 MB lost the only node of more than 512 MB, and stayed listed as recovering. It used to end by SIGPWR, until replays [waited for room](bug-recovery-without-room.md).

## Cause
The search could not tell a node that is full from one that is too small.

## Fix
Each node reports the most that it could grant: what it would have without guests, when its other programs had their least since its daemon started. Its size would not do, since a desktop's kernel and services never give their part back.
A refusal says whether any node that is up and allowed reaches that. If none has for 20 s, in which the lost host may come back, the recovery fails and says why.

## Test
`tests/cases/replay-too-large`. `tests/cases/recovery-without-room` shows that room which can come is still waited for.

## Cost
Protocol: a node's report and the daemon's refusal each have a new field. A process that only its lost host could hold ends by SIGPWR if that stays away for over 20 s.
