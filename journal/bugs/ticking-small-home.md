# A guest under a fast timer is brought to a home that it does not fit

Mended: see [cause-signal-storm-away.md](../cause-signal-storm-away.md). What follows is from before that.

**Open.**

## How it shows
A guest of 600 MB, whose home has 512 MB, reads into a large buffer under a timer of 0.3 ms. It ends by SIGKILL. That was found in an attack on [big-call-small-home](big-call-small-home.md#attacks).

## Cause
A process that gets signals faster than its link carries them would run nothing but handlers, so it has to come home. One that can never fit there comes regardless.

## Why it is not mended
No fix has been tried, for lack of time. Left on its host, the process would make no progress. Without roam it would be killed at that home too.

## Test
`tests/cases/ticking-small-home`, which is expected to fail. It failed in 10 runs of 10, and in 4 of 4 at `a224000`.
