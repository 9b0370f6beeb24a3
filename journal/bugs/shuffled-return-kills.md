# Returns for `--shuffle` or for another process overfilled home

Found by a model that read [the fix of a user's order](ordered-return-kills.md).

## How it showed
A guest of 300 MB came to a home of 600 MB, of which another program had 400 MB. The kernel killed one of them.

## Cause
Only some orders asked for room, chosen by their reason.

## Fix
Every order to come home asks (`may_obey_return`). A shuffled process that is refused stays on its host, and is tried again. One whose memory another process needs is recalled instead,
and so waits while room is made. It waits for 30 s at most, since the process that waits for it may be the one that has that memory, and cannot be moved meanwhile.

A return at the end of a replay was thought to need room twice. It does not: 330 MB came back on a home of 600 MB, also before this change.
Growth during a return has [caused no kill](grown-in-return.md) either.

## Test
`tests/cases/shuffled-return-kills`, `forced-return-kills` and `replayed-at-home-doubles`.

## Cost
One exchange with the daemon for such a return of over 16 MB. On a full home, a call that reaches into a guest's memory takes up to 30 s longer.
