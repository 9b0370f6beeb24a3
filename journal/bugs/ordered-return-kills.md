# `roam move PID home` overfilled home

Found by a model that read the ways home for [returns that overfill it](grown-in-return.md).

## How it showed
A guest of 400 MB was told to come home, where another program had taken that memory. The kernel killed one of them.

## Cause
Only the returns that placement orders, and those for a call, asked for room.

## Fix
A user's order reserves its room in the same way, and waits for the daemon to confirm that (`may_return_as_told`). Without room it is refused: "its home has no room for it".

## Test
`tests/cases/ordered-return-kills`.

## Cost
One exchange with the daemon, for a process of over 16 MB. The last sixteenth of home is not used for such a return.

## Other orders
Those of `--shuffle` and of another process [ask too](shuffled-return-kills.md).
