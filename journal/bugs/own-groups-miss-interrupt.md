# Ctrl-C does not end ninja

Found by a model testing real programs, at 93e5b235. 1505b09d and b1890f55 have it too. Still open; no fix has been tried.

## How it shows
ninja starts each command by `sh -c` in a process group of its own, and passes Ctrl-C on to each group. With `ninja -j30` on four cores, shortly after the shells' birth,
some of them start their commands all the same, and ninja waits for those to finish. That was so in 5 of 6 runs, and in none of 4 natively. It breaks R2 and B6.

## Cause
Not proved. It looks like the first cause of [ctrl-c-misses-shells-child](ctrl-c-misses-shells-child.md): dash gets the signal just before its fork, only notes it, and has no heir.

| the case, changed | shells left of 30 |
|---|---|
| as it is | 10, 4, 14 |
| on one node | 0, 0, 0 |
| with one group for all shells | 1, 0, 0 |

So it takes hosts. A guess is that the first deaths free cores, and that the later signals find shells that are leaving or have just left.

## Test
`tests/cases/own-groups-miss-interrupt`, which is expected to fail. It failed 3 of 3 runs, and 6 of 7 at 1505b09d. It passed 2 of 2 with `CONTROL=1`, which leaves roam out.
