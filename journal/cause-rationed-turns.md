# Turns were rationed where nothing was short

## The problem
Held processes had a quarter of home's cores between them, where natively they would have nearly all. So they [died of signals](bugs/held-sleeper-dies.md) for which they would have been ready.
A repair gave a short queue one second each.

## The rule
A process that lacks only a core goes on at about its native speed (`sched/src/job/turns.rs`).
- Once the queue has stood for a second, each of home's cores has as many turns at once as there are held processes for each running one, up to four. That gives them their native share, up to four fifths. There are no rests, except under `--max-cores`.

The quarter, the short queue and the second for setting up are gone.

## Options
| option | verdict |
|---|---|
| hold nothing that fits its home | not tried. The main job's newborns would grow at home, and cross the link at their full size |
| the native share also while the queue moves quickly | the simulated sweep sent 332 MB, where its test allows 315. The longer turns let the youngest grow. The simulated storm also failed at its eighth seed, with a node idle beside held work. That was not traced, so it may pass now by chance |

## Cost
A process with a core at home can be left a fifth of it while a queue stands, and the keeper has up to five rivals for each core.

## What is left
Growth is still paced while the queue moves, the wait for home's last memory [has no bound](bugs/largest-growers-wait.md), and [pools still start in step](bugs/joblib-exit-hangs.md).
