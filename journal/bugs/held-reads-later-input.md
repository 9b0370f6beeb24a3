# A held process reads the next one's input

Found by a model testing real programs, at 93e5b235. 1505b09d and b1890f55 have it too. Still open.

## How it shows
A sweep is written as `for v in ...; do echo $v >parameters; ./simulate >result.$v & sleep 1; done`. Natively each worker reads the file within milliseconds, however many compute beside it.
Under roam, once every core is taken, workers read the values of later rounds. All end with status 0, and nothing says that results are wrong. That breaks B13.

| 16 workers in C, on four cores | workers with a wrong value |
|---|---|
| `sleep 0.2`, without roam | 0 |
| `sleep 0.2` | 13 |
| `sleep 1` | 5 |
| `sleep 1`, under `--max-cores 2` | 13 |

Such a script has a race, but one that it natively wins by a factor of a hundred.

## Cause
A newborn is held at its exec, before it has opened anything, and gets its first turn after a second at the earliest. [Signals](signal-kills-held.md) have been given a cure for that lateness; files have not.
By the same cause `./server & sleep 1; ./client` should fail, and so should deleting an input soon after a start. Neither was tried.

## Options
| option | verdict |
|---|---|
| let each newborn run until it computes, before its hold | thousands of workers would load their inputs at home and fill it, which is what holding prevents |
| let held processes catch up before a write to a file | nobody knows which files a process that has not begun will open, so every write of the job would start all of them |
| start each within a tenth of the time since its birth | the same load, a little later, and a `sleep 0.2` still loses |

None was built. A native run on a machine that is slow enough gives the same result. The researchers' page now says how late a start can be, which is no fix.

## Test
`tests/cases/held-reads-later-input`, which is expected to fail. It failed 3 of 3 runs, and passed 2 of 2 with `CONTROL=1`, which leaves roam out.
