# Pipes between guests still go through home

## The problem
Each byte of a pipe between two guests crosses home's link twice, even if both are on one host. An event generator that feeds its reader 10 MB for each CPU second fills a gigabit link at twelve cores.

## The trial
The commit "Try pipes that stay on the host of both their ends", on the branch `servers-pipes`, keeps such a pipe's bytes in the runner, once home's pipe has been read empty. It is only good for measuring: a move of the reader would lose them.
Its `bench/private-pipes` runs 24 pipelines of two stages, in a lab of six one-core nodes with 1 Gbit/s and 1 ms. Three runs of each in turn (two for the last cell), on a machine that was not quiet. All results were the native ones.

| seconds, and MB on home's link | 10 MB each, in writes of 64 KB | 2 MB each, in writes of 4 KB |
|---|---|---|
| all at home, without roam | 4.5 to 4.9 | 1.7 to 2.2 |
| as roam places them | 3.6 to 3.9; 329 to 369 | 2.5 to 3.1; 55 to 84 |
| the same, with the trial | 3.4 to 4.1; 316 to 351 | 3.1 to 3.5; 45 to 61 |
| each pipeline on one node, by `--on` | 3.8 to 4.6; 435 | 2.8 to 3.4; 93 |
| the same, with the trial | **2.4 to 2.8; 40** | **1.8 to 2.0; 6** |

The jobs are so short that their start weighs much. The trial takes nine tenths off the link, but only if the stages are together, and placement does not know of pipes. With small writes, these jobs were better off at home.

## Why it is not the default
A promise can tell.
- A write that has returned is at home, where any reader sees it. Any process of the user's can open `/proc/PID/fd/0` and become a reader. A read that does not wait, `poll` or `FIONREAD` would then find an empty pipe.
  The keeper hears of such an `open` only afterwards.
- No fault away from home takes back a write that has returned. The host's death would, for that reader.
- Under `--recover` the reader's log needs the bytes, so they cross the link anyway, unless both stages are replayed together.

## Next
Placement could keep stages at home that pass many small writes, which needs no change to any promise.
