# Workers that make many calls are sent away, and their job is slower than at home

**Partly mended:** see [futile guests](../futile-guests.md). What follows is older.

## How it shows
Four nodes have one core each, 1 Gbit/s, and a round trip of 1 ms. Each job ran once on its home without roam, and then once under roam, at 6753109. All results were right.

| job | alone | under roam | moves |
|---|---|---|---|
| 200 workers that append after each 0.2 ms of computing | 19.6 s | 15.9 s | 107 |
| 20 such workers, with ten times the work each | 20.9 s | 14.8 s | 34 |
| the same, and each step also opens and closes a file | 20.9 s | **35.8 s** | 20 |
| four workers that only open, close and append | 7.0 s | 7.5 s | 0 |
| four pipelines of `dd` and `wc` | 13.6 s | 16.4 s | 4 |
| four pipelines of `head` and `cksum` | 4.1 s | 4.8 s | 6 |
| four loops of `find` over the system's folders | 12.3 s | **19.6 s** | 34 |

So rows B16 and L6 of [the list of promises](../../docs/promise-list.md) are broken.

## Cause
Home's core is full throughout. In a run of the third job, fifteen workers were away at about a twentieth of their speed, and serving their calls took nearly half of that core.
That is more than their steps would have cost there. Placement misses it in three ways:
- It counts only reads and writes as calls, so newborns of this kind keep leaving.
- It compares a process's own speed in two places, and not what it takes from the others at home.
- It brings callers home only until that runs four more than it has cores, and then sends some away again.

For `find` it is not known how much is due to the moves, and how much to stops at home.

## What was tried
Once a worker away had its deputy make over 3,000 calls for each second of its CPU time, all of its kind came home, however many that made, and none left again. On four cores of a busy machine:

| job | times as long as without roam, before | with that rule |
|---|---|---|
| the case, three runs | 1.19, 1.33 and 1.50 | 1.06, 1.14 and 1.32 |
| the third job, one run | 1.2 | 1.2 |

All were home after 3 s of the long run, so what is left is lost at home, or is the machine's noise. The rule was not kept: it still failed the case once in three, and its one number would also keep jobs at home
whose home has cores to spare for their calls. A sound rule has to measure home's CPU time for each step of a guest, and placement has no measure of steps.

## Test
`tests/cases/callers-slower`, which is marked as expected to fail. It is the third job at a quarter of the size.
