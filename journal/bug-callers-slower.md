# Workers that make many calls are sent away, and their job is slower than at home

**Open.** No fix has been tried.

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

So rows B16 and L6 of [the list of promises](../docs/promise-list.md) are broken.

## Cause
Not looked into. In the third job there were as many moves as workers, so probably all left as newborns and none came back. Away, each step takes three round trips for 0.2 ms of work.
For `find` it is not known how much is due to the moves, and how much to stops at home.

## Test
`tests/cases/callers-slower`, which is marked as expected to fail. It is the third job at a quarter of the size.
